# After a restore, the clock passed the slow stream before its producer was back

Found by a model testing the operator's tools.

**Showed:** producers started 15 s after a restore, and 560 of the slow stream's 600 records were late.

**Cause:** all streams were silent for ten seconds, so the clock went on to the newest time of any.

**Fix:** after a gap of over ten seconds between two ticks, no stream's silence counts until one gives an event. The owner makes up a report of the gap, so old lineage replays as it did.
A restart that leaves batch time behind shows no gap, and a stream that returns over `waitForStreams` after the others is still left behind.

**Test:** `EventTimeTest.afterAnOutageNoStreamIsLeftBehindUntilEventsComeAgain`. **Cost:** if several streams had just ended before the outage, the clock stays at the slowest until the next event.
