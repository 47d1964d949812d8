# One record with the present date made the rest of a replay late

Found by a model testing event time.

**Showed:** a Kafka partition gave 12:00, 12:01, the present, 12:02 and so on. The watermark went to the present at once.

**Cause:** a step to the present was never a jump, so the partition got no time to return.

**Fix and cost:** see [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md).

**Test:** `PartitionJumpsTest.andIfItIsThePresentInAReplay`, which fails without the fix.
