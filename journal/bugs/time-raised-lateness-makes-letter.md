# An event that kept to a new lateness became a dead letter

Found by a model reading the check of late batches, and shown in the simulator.

**How it showed.** A deploy raised the lateness. In the next epoch, an event within the new lateness was acknowledged and became a dead letter. In any later epoch its batch would have been refused.

**Cause.** The watermark does not go back, so such an event is late. The tick still had the old job's lateness, by which the event broke its own stream's order. Such events are not refused.

**Fix.** Until a deployed job has committed an epoch, `TimeCheck` withholds each batch that has an event behind the watermark.

**Cost.** Such a batch waits for one more epoch.

**Test.** `LateBatchesTest.anEventThatOnlyANewLatenessAllowsIsRefusedRightAfterTheDeploy`, which was seen to fail first.
