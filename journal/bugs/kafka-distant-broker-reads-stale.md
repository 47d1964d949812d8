# With a distant Kafka broker, most reads are marked stale (open)

Found by a model attacking the fixes to the Kafka connectors.

**Shows:** with a healthy broker at a round trip of 160 ms, 68 of 76 reads were stale. The fifth release marked none of 78. At 40 ms none was stale, and at 80 ms 9 of 70.

**Cause:** by reading, `Feed` counts the age of its last description of the topic as lag, and that age spans several round trips in a row.

**Fix:** not attempted. It came with the fixes for [new partitions](kafka-new-partition-read-as-fresh.md) and [deposed brokers](kafka-deposed-leader-read-as-fresh.md), which ended reads that were wrongly fresh.

**Test:** [bugs/kafka-distant-broker-reads-stale](../../bugs/kafka-distant-broker-reads-stale/run), which is expected to fail.
