# Listing rows

## The problem

A moderator could not ask for all banned viewers without an export. HTTP and Redis callers go through a load balancer, so each page may reach another node, and many never ask for the last.

## Options

| question | chosen | the others |
| --- | --- | --- |
| Where does a listing keep its place? | In the cursor: partition and hash. A table is walked in the order of its hashes already, so that is one number. | An open cursor at the owner, as exports have, cannot repeat a page after a lost reply. Paging by key needs a pass over the partition for each page. |
| How does the cursor name its epoch? | By its low 15 bits, since Redis clients parse the cursor as a 64-bit number. | A table of cursors on the gateway would tie a caller to one node. |
| Who ends the pin? | Its lease, or a fifth listed epoch. | With the exports' limit of 16 pins, a dashboard that polls the first page would lock backups out. |
| How many partitions are asked at once? | As many as the page has finished, up to 64. A table of 3,000 rows in 4,096 partitions takes 0.8 to 1.9 s on busy cores. | One at a time took 3.4 to 8 s. A fixed 64 would read far more than a page of a large table. |
| Where does the filter run? | On the node that was asked. | At the owner it would save sending the rows, which matters for terabytes. It needs a second comparison of every type, in packed form, and was not built. |
