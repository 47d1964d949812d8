# After an outage, a stream that was pushed back on waited for good for one that had ended

Found by a model testing the fixes of event time.

**Showed:** after a restart, every post of the only stream left got 503, and the clock stood.

**Cause:** after an outage no silence counts until a stream gives an event, and the only stream that could was pushed back on.

**Fix:** no stream counts as ahead while the clock waits for that event.

**Test:** `EventTimeTest.noStreamIsAheadWhileTheClockWaitsForAnEventAfterAnOutage`. **Cost:** after an outage a stream that is ahead gets in for an epoch or two, as after a change of controller.
