# Retries, request ids and purges counted partial epochs

**Found by** models reading the code of [partial epochs](stress-saved-updates-crash-loop.md), and shown in the simulator.

**How it showed.**

- After a failover, a retry was acknowledged from a partial epoch's lineage. No log held the update, so a pool's next read had no reason to wait for it.
- After 120 pieces, every new update of a Java client was answered as unknown, since clients know only readable epochs.
- A purge could name a partial epoch, whose deletes were still to be applied.

**Cause.** All three went by the newest committed epoch.

**Fix.** They go by the newest readable one. Such a retry is answered once the run has ended.

**Tests.** In `StoredBatchTest`: `aRetryOfAnUpdateThatOnlyAPartialEpochHoldsWaitsForTheLastPiece`, `aRequestIdDoesNotAgeWithThePieces` and `noPurgeCoversAnEpochWhoseUpdatesWaitForIt`.

**Left.** A partition that a run has changed is checkpointed during it [only for a repair](memory-pieces-outgrow-the-machines.md).
