# Voters that all had old disks went unnoticed

Found by reading.

**How it showed.** The control log's folders of all five voters were put back to an earlier copy. The cluster regrouped, and served the older rows as current.
That is past the promise of two bad disks, but it was silent.

**Cause.** A regroup looks only at the control log's own files, and old ones look like those of a cluster that stopped earlier.

**Fix.** A piece of history always continues a committed epoch. When a node is admitted, `LostCommits` looks for a piece on its disk that begins past its partition's head.
If there is one, the node stops and says what is lost. After a restart of all, epochs wait for that node, so nothing goes on until an operator has chosen.

**What no fix can notice.** If every disk that saw the later epochs is put back too, the cluster is byte for byte one that stopped earlier. Only a client could tell.
The loss of a partition's very last commit also goes unseen, since its lineage looks like that of an epoch that was open. Seeing it would take a sync on every node after every commit.

**Tests.** `OldControlLogTest`.

**Cost.** One pass over the index of pieces when a node is admitted.
