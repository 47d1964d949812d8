# A planned move ended an open listing

**Found by** a model reading the client.

**How it showed.** The next page of a listing got 410 once a drain or the balancer had moved one of its partitions, though no node had been lost.

**Cause.** `Lister` asked only the partition's present owner. The rows of the listing's epoch are kept by the node that owned them then.

**Fix.** If the owner lacks that epoch, the other nodes are asked.

**Test.** `ListingTest.aPartitionThatHasMovedIsListedByTheNodeThatKeepsItsRows`.

**Cost.** Each slice of such a partition takes one request to every node.
