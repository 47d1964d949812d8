# A wrong date soon after a real gap was believed

Found by a model testing the clients.

**Showed:** a Kafka partition gave 12:01, 13:00, 18:00, 13:01 and so on, 1.5 seconds apart. Ten seconds after the gap the watermark went to 18:00, and the records after that became dead letters.

**Cause:** while the gap was in doubt, every later record was a jump from 12:01. All shared one wait, at whose end the newest counted.

**Fix and cost:** see [the rule for a partition's jumps](time-wrong-date-behind-faster-partition.md).

**Test:** `PartitionJumpsTest.andRightAfterARealGap`, which failed before the fix.
