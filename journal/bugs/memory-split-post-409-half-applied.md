# A post that was split got 409, although a part of it was applied

**Found by** a model attacking the fixes to memory.

**How it showed.** A post of 2,000 events fanned out and was split. A second caller posted at an offset inside it, and won the next epoch. The first got 409, with 522 of its events applied.
Reads showed such parts too, and so did those of small posts that came soon after.

**Cause.** A batch that no epoch could hold was [committed a range at a time](engine-shuffle-outgrows-memory.md). Only its node knew of the rest, and each range was an ordinary, readable epoch.

**Fix.** No batch is split any more. One epoch moves the stream past all of it, and only stores its events in rows (`StoredBatch`, `BatchRows`). [Partial epochs](stress-saved-updates-crash-loop.md) then apply it in pieces, which the owner of those rows reads.
So no rival can take its offsets, and neither its sender nor its node is needed to finish it. No read sees a piece, and the stream's batches are answered only once the run has ended.
Updates are acknowledged meanwhile, and applied after the last piece, so that none falls between two events of the batch.

**Also considered.** Running such a batch without a limit brings back the crash. Refusing it takes back posts that the manual offers. Keeping the stream for the batch's node leaves a part applied when that node dies, and an earlier try at it failed on liveness.
The control log would be the simplest place for the events, but no purge reaches it. Several passes within one epoch would change lineage, links and standbys at once.

**Tests.** `StoredBatchTest`, with a rival, an update meanwhile, and the deaths of the batch's node, of the rows' owner, of the controller and of all. The simulator stores about one batch a run, and the mutant `update-inside-a-batch` breaks the order.

**Cost.** The control state has a new format, and the control log a new decision. Reads are stale and other input waits while a batch is applied, as they do behind any long epoch.
`LimitsOfPiecesTest.expectedToFailAnotherStreamIsAnsweredBeforeTheLastPiece` shows the wait.
