# At the memory limit, a Kafka source's marks held event time

Found by a model attacking [the fix that lets the slowest streams in](event-time-stalls-when-memory-is-full.md), which had caused it.

**Showed:** waiting records filled the nodes, and the slow partition got about 11 records a second in. `status` said that event time waited for the stream `#0:mark`.

**Cause:** the source keeps its marks as batches without events, in streams of their own. Those were refused like any other, counted as a backlog at time 0, and so became the slowest streams.

**Fix:** a batch without events takes no memory, and never waits for another stream.

**Test:** `StreamAheadTest.atTheLimitABatchWithoutEventsGetsIn`. **Cost:** none.
