# Request ids of deletes could fill the heap

**Found by** a model reading the code. It has not been shown on real processes: it takes tens of millions of deletes with callers' keys on one node within `key-lifetime`.

**Cause.** A full node refused other updates, but took any number of deletes. Each leaves its request id on the heap, and a node that runs out of heap exits.

**Fix.** From 85% of the heap in live use, a node takes no update at all. Retries are still answered. Epochs go on at a full node, so the ids expire.

**Test.** `LimitsOfThePromisesTest.whileTheHeapIsExhaustedDeletesAreRefusedTooButTheirRetriesAreAnswered`.

The same level [stops the load](memory-heirs-load-past-the-limit.md) of a lost node's partitions, and so of their ids.
