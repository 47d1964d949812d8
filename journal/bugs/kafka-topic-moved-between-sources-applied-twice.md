# A topic that moved between two declared sources was applied twice

Found by a model testing Kafka.

**Showed:** 100 records counted as 200, when the job kept the old source for its other senders.

**Cause:** only sources that the job no longer declared counted as former readers.

**Fix:** so does any source that no longer has the topic among its parameters.

**Cost:** a source that reads such a topic on purpose needs a start with its id.

**Test:** `FormerReadingsTest`. `FormerReadingsTest` was seen to fail with the fix switched off.
