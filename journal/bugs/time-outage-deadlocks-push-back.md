# After an outage, a stream that is pushed back on waits for one that has ended (open)

Found by a model attacking the fixes to event time.

**Shows:** after a restart of all, every post of the only stream that was left got 503, and 38,000 acknowledged records were not folded. Status was healthy.

**Cause:** after an outage `EventClock` counts no stream's silence until one gives an event. `Alignment` pushes back on the stream that is ahead, so it can never give that event.

**Fix:** not attempted.

**Test:** [bugs/time-outage-deadlocks-push-back](../../bugs/time-outage-deadlocks-push-back/run), which is expected to fail.
