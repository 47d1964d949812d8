# Stragglers hid a Kafka partition's return from a wrong date

Found by a model testing the fixes of 0.8.0.

**Showed:** one record was dated two hours ahead. Each later batch began with a record that was two minutes old, and went on with nine right ones. Ten seconds later the watermark followed the wrong date, and all later right records became dead letters.

**Cause:** [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md) judged a run by its first time alone. A straggler says nothing about a jump, so the whole run was no return.

**Fix:** a read task also reports the newest time of each run, as `RUN_END`, and that time can return from a jump too. It also always reports its longest run. Before, a straggler and three different wrong dates in one sorted batch left the right records out.

**Rejected:** taking every record of a read for a possible return. A slow device with one record in each read would then keep a fast replay waiting for one vote after another.

**Cost:** one more report for each run.

**Test:** in `PartitionJumpsTest`, `stragglersAtTheStartOfEachReadDoNotHideAReturn` and the seeded `aMinorityOfWrongDatesNeitherMovesNorHoldsTheWatermarkInWhateverOrderItComes`. Both failed before the fix.
