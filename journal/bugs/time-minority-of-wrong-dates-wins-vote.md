# A minority of wrong dates won a Kafka partition's vote

Found by a model testing the fixes of 0.8.0. No release had the bug.

**Showed:** a feed was two hours behind, and four records in ten were stamped with the present. They came first in their batch. After 35 seconds the watermark went to the present, and all later right records became dead letters.

**Cause:** it came with [the vote on a jump](time-slow-device-holds-watermark-after-gap.md). All records of a run voted with the run's first time. A run ends only at a step forward, so right records that followed wrong ones voted for them. Records that were in no reported run had no vote at all.

**Fix:** votes no longer come from runs. A read task groups all its records by their times, in whatever order they came (`TimeGroup`), and reports each group's usual time and size.

**Cost:** two more reports for each read of a Kafka partition, with [the fix for stragglers](time-straggler-hides-return-from-wrong-date.md). A read whose times cover more than the lateness is sorted. Stragglers from before the gap now vote against a jump, as the manual says, where they used to abstain.

**Test:** in `PartitionJumpsTest`, `rightRecordsThatFollowWrongDatesInAReadVoteAgainstThem` and the seeded `aMinorityOfWrongDatesNeitherMovesNorHoldsTheWatermarkInWhateverOrderItComes`. Both failed before the fix.
