# Standbys that were behind slowed the protocol thread

**Symptom.** At twice Tidewater, a cluster that had once fallen behind stayed behind. Epochs took 600 to 830 ms in place of 300, update p99 was 51 to 60 ms, and the protocol threads took 1.2 to 1.3 cores in place of 1.03. No answer was wrong.

**Cause.** Standbys get only the time that epochs leave. Each standby looked at all its unfolded lineage three times an epoch, and searched the recent commits for each part. So the protocol thread's work grew with the backlog, and came in tasks of tens of milliseconds.
That thread shares its core with a worker, so the node with the largest backlog also had the least time to work it off.

**Fix.** `Arrivals` keeps the parts in order, and only the oldest epoch is looked at. A standby that moves on tries only the reads that wait for that standby, and no longer all that wait on the node.

**Test.** `ArrivalsTest.onlyTheOldestEpochsOfABacklogAreLookedAt`. [The trace](../where-the-time-goes-on-eight-cores.md#a-state-that-kept-itself-up) found it.
