# A slow clock held the watermark after a gap

Found by a model testing the fixes of 0.8.0. A part of it is open.

**Showed:** after two quiet hours, every sixth record of a partition was dated an hour back. The watermark stayed an hour old.

**Cause:** it came with [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md). The record within the gap counted, and each further such record was a return from the jump to the present.

**Fix:** a return starts a vote (`ContestedJumps`). The jump counts after all if most of the partition's records lie beyond it in each of three waits in a row. Read tasks now report [the size of each group of records](time-minority-of-wrong-dates-wins-vote.md), as `GROUP_SIZE`. Older lineage has no such report, and replays to the same digests.

**Rejected:** counting reads in place of records, since a replay in a few large reads would lose to one sender that stamps the present. One vote over 30 seconds, which a single burst of wrong dates could win.

**Left:** a slow sender that gives half of a partition's records or more still holds the watermark. A right feed that is an hour behind, with a sender that stamps the present, gives the same records. Waiting loses none of them, and following the newer dates would. The same holds if [the right records come in batches](time-slow-device-outvotes-batches.md).

**Cost:** the watermark needs about 40 seconds to get past the slow sender. Wrong dates that are most of a partition's records for 30 seconds are believed, although the partition keeps returning from them.

**Test:** `PartitionJumpsTest.aSlowClockWithinAGapDoesNotHoldTheWatermark`, which failed before the fix. `expectedToFailNorDoesOneThatGivesHalfOfThePartitionsRecords` shows what is left.

**Later.** The watermark still waits, which is the safe choice. But once a partition has kept jumping and returning for a minute, `status` is unhealthy and names the partition. See `EventTimeDelaysTest.soDoesASlowSenderThatHoldsAKafkaPartitionBack`.
