# A deploy dropped a sink that was behind, without a flag

Found by a model that checked what the manual admits.

**Showed:** during an outage, `--drop-param` stopped a sink that was 100 records behind. Those expired, and never reached Kafka.

**Cause:** only records past their retention counted as a backlog.

**Fix:** the controller compares the deadline of the output's newest record with the limit that the sink's reports allow, when no further epoch can commit. A sink reports within a second of writing, and a deploy waits up to 5 s for that report, so a sink that has finished needs no flag.

**Cost:** a busy sink commits one small batch a second. To drop a busy sink without loss, the job must be paused first.

**Test:** `SinkHoldTest.aSinkIsDroppedWithoutAFlagOnlyOnceItHasWrittenEveryRecord`.
