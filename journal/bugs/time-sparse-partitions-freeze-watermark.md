# Sparse Kafka partitions froze the watermark after a gap

Found by a model testing the fixes of 0.8.0. No release had it.

**Showed:** after 20 quiet minutes, eight partitions got a rightly dated record in turn, one every 2 s. No record was folded in 80 s.

**Cause:** it came with [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md). A partition that was silent for ten seconds is forgotten, so its next record is a jump from the watermark. While that jump was in doubt the partition had no time, and held the watermark still. One partition or another was always in doubt.

**Fix:** such a partition holds the watermark where the other streams would have taken it, had the partition stayed silent (`JoiningPartitions`). Its jump is in doubt for as long as before. A partition with a backlog still holds the watermark where it is.
The rule acts only after a new kind of report, `GROUP_SIZE`, so older lineage replays to the same digests.

**Rejected:** remembering each partition's time. The watermark would stand still until every partition had had a record. Measuring the jump from the source's newest time, which would believe a wrong date behind a faster partition again.

**Cost:** one more report for each run of a Kafka partition's records. After a gap, the watermark of sparse partitions moves within about three waits.

**Test:** `PartitionJumpsTest.sparsePartitionsThatTakeTurnsDoNotFreezeTheWatermarkAfterAGap`, and the seeded `theWatermarkKeepsUpWithRightTimesAndNeverPassesThem`. The first, and a quarter of the seeds, failed before the fix.
