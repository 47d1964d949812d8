# A copy counted as whole by a base that was never recorded

Found by the simulator, with seed 2003945 on `b8f86b2f7`. No release had it: it needs an owner that goes on with deltas after a pause, which 0.8.0 did not do.

**How it showed.** Two nodes reported damaged copies of one partition, though no one had harmed their disks. For about a quarter of a second only the owner's disk was whole, while the control log counted three. The audit then had both repaired. Losing that one disk meanwhile could have lost the partition.

**Cause.** The recorded base was of epoch 5. The owner fell silent, and its heir wrote a base of epoch 9 and died before that was recorded. A new follower had only that base and later lineage, which led to the head, so it counted as whole. The old owner returned, and copied the same chunks to a third node, as they were the cheapest chain. Its next checkpoint was a delta from 5 to 15. That covered the lineage after 9, and neither follower had epoch 5.

**Fix.** Checkpoints beyond the newest recorded one no longer count towards a whole copy: not at the start of a term, in the audit, in a repair or in catching up. So every copy that counts holds the epoch at which the next delta starts. A load may still use them.

**Rejected.** A returning owner could write a base whenever its own disk has such a checkpoint, but only a follower may have it. It could always write a base, but that gives up the deltas after every pause.

**Test.** `UnrecordedBaseTest` shows that such a follower counts only once it is repaired. It does not go on to the delta, which also needs the owner back before another epoch commits. The mutant is `count-an-unrecorded-checkpoint`.
