# Reads lacked Kafka records without being marked, under default settings

Found by a model that checked what the manual admits.

**Showed:** after a source began on an empty topic, unmarked reads lacked records that were up to 4 s old.

**Cause:** every first reading excused its lag, from before it knew whether the topic had any history.

**Fix:** the default is `backfill=stale`: history is still bulk input, but counts as lag. Only `first` and `always` excuse it, and they no longer excuse what waits in a partition that had no history. A deploy that gives 100,000 offsets or more to a job that has had input must set `backfill`.

**Rejected:** excusing only partitions that had records. New records would still be missing, unmarked, without anyone having asked for that.

**Cost:** adding a source marks reads stale for the seconds that it takes to start.

**Tests:** `KafkaSourceTest.byDefaultNoUnmarkedReadLacksATopicsHistory`, `ProgressTest.aBackfillExcusesLagOnlyIf…`, and the system's `BackfillTest`.
