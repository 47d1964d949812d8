# A pushed-back partition that had to stop or skip held up its thread

Found by a model reviewing the push-back of event time, by reading.

**Showed:** when offsets had expired or Kafka had lost records, the reader flushed that partition's producer, or sent it the gap's dead letter. Both wait for commits. If the partition ran ahead of event time, those needed the slow partition, which the same thread might have to read. It ended after two minutes with the producer's timeout.

**Cause:** only ordinary batches gave up waiting.

**Fix:** a skip waits for room while its partition is paused. A stop is put off until what was read has committed, and the thread reads on meanwhile.

**Test:** `PushedBackPartitionTest`. It was not shown on real processes. **Cost:** none.
