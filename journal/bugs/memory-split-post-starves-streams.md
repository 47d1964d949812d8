# While a post was committed in pieces, other streams waited

**Found by** a model attacking the fixes to memory.

**How it showed.** A post of 12,000 events fanned out and was split. One event of another stream waited 36 epochs, and got 504. Reads were stale meanwhile.

**Cause.** Only the oldest range was admitted while batches were split, each piece had the arrival time of its batch, and each waited for the next tick.

**Fix.** Such a batch is now [stored, and applied in pieces](memory-split-post-409-half-applied.md) that follow one another at once. Stored batches and all other input take turns, so another stream waits for one such batch at most.
Once the batch at fault has been found, the other streams get their usual quota back. Quotas also grow back while the cluster is idle, where they used to stay small until the next input.

**Test.** `StoredBatchTest.anotherStreamWaitsForOneSuchBatchAtMost`.

**Cost.** A post must show whole or not at all, so no later epoch can be read before all its work is done. Other input waits for that long: 11 s for a post that made 450 MB, with five nodes on four cores.
