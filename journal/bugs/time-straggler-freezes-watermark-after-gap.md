# Stragglers kept the watermark before a real gap

Found by a model testing event time.

**Showed:** after a gap from 12:01 to 13:00, a device with a slow clock sent a record to the same Kafka partition every six seconds. The watermark stayed before the gap.

**Cause:** any older record counted as the partition's return from the jump, so the wait began anew each time.

**Fix:** in [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md), a record is no return if it breaks the lateness even without the jump.

**Test:** `PartitionJumpsTest.stragglersDoNotRenewTheWaitAfterARealGap`, which fails without the fix.
