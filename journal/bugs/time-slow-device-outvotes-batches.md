# A slow clock holds the watermark after a gap, if the right records come in batches

Found by a model testing the fixes of 0.8.0. It is open.

**Shows:** after two quiet hours, a gateway sends 100 right records every 20 seconds, and a device that is an hour slow sends one every 5 seconds. The watermark follows the device, so the right records are folded an hour late. None is lost. Right records that come only every few seconds can do the same.

**Cause:** it came with [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md). The device returns from each jump to the present. The jump then needs most records in each of [three waits in a row](time-slow-device-holds-watermark-after-gap.md), and loses every wait that has no batch.

**Tried:** a wait that the jump has not won goes on until it has. That frees the watermark here, but `burstsOfWrongDatesAreIgnoredIfThePartitionReturnsFromEach` then fails: the third burst is believed, and the right records after it are late.

**Why it stays:** a light feed that is an hour behind, and a batch job that stamps its records with the present, give exactly the same records. So no rule that sees only the records is right for both. Waiting delays records, and following the newer dates would make dead letters of them. A fix needs the job to say which sender to trust.

**Test:** `PartitionJumpsTest.expectedToFailNorDoesARareOneIfTheRightRecordsComeInBatchesOverAWaitApart`.
