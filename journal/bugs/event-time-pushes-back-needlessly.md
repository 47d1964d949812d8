# Pushing back for event time held up a lone stream, and could end `ingest`

Found by a model reviewing the push-back, by reading.

**Showed:** while the clock waited for streams to start, a single stream with a busy key was refused, for as long as `waitForStreams`. And an `ingest` that was pushed back on failed if a failover came just before its producer's timeout.

**Cause:** every stream is ahead of a clock that has not started. The producer's timeout named only its last trouble, and `ingest` goes on only if that is this refusal.

**Fix:** the clock's owner tells all nodes while it has one stream and waits for others, and a busy key then counts for nothing. A lack of memory still does, since a slow stream may yet need the room.
The timeout also says if the stream has been pushed back on since its last commit. A dead cluster still ends `ingest`, after the next timeout.

**Test:** `EventTimeTest.aBusyKeyIsNoReasonToPushBackOnTheOnlyStreamWhileInputStarts` and `ProducerTest.aTimeoutSaysThatTheStreamRanAheadThoughAFailoverCameLast`. Neither was shown on real processes. **Cost:** none.
