# After a burst for one key, no input was taken again

**Found by** a model testing the cluster under stress.

**How it showed.** After 20 s of large posts for one viewer, the key's owner stayed at its memory limit with under 1 MiB of rows, and every event got 503 or 504.

**Cause.** Each node routed its whole backlog ahead of the epochs, and the owner kept all those blocks. They filled it, a full node stops all input, and only input that commits frees its blocks.
A node could also hold twice `backlog-size`.

**Fix.** `RoutingRoom` counts the bytes that a node's read tasks have made for each owner, and gives each owner an equal part of one quota. So an owner holds about one quota from all nodes together, which is within the heap's part of its limit.
A read task that finds the room full stops before its next batch. Inside a batch, one task at a time may overdraw the room to finish it, and others give up and start again later, because a post commits whole. Streams take turns, and one that has lately filled the room gets only half of it.
`backlog-size` now covers the room that is kept for streams which lack their share.

**Also considered.** Admitting routed input on a full node would end the deadlock too, but lets rows grow for two more epochs past the limit, and does not bound the blocks.

The first version stopped after any event, which split ordinary posts under load.

**Tests.** `ShuffleLimitTest.theBacklogsOfAllNodesForOneKeyDoNotPileUpAtItsOwner` and `batchesThatFitAnEpochCommitWholeHoweverManyCompete`.

**Cost.** One node can send one owner at most 128 MiB over the number of owners in an epoch, or half of that for one stream. A batch that alone makes over 64 MiB is [stored, and applied in pieces](memory-split-post-409-half-applied.md).
Streams that have their share are pushed back on at three quarters of `backlog-size`.
