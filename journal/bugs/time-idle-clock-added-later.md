# An idle clock that a deploy adds does not start

Found by a model testing windows from the manual.

A source has gone quiet, and a deploy adds `advanceWhenIdle`. The watermark moves only after one more event.

**Cause.** The clock's row looks at its idleness in its tick, and sets that timer again only while it has streams or is to advance when idle. A quiet clock has no timer at the deploy, and only a report sets one.

**Fix.** A clock that is to advance when idle, and has no timer, is told of an outage. That report starts the wait for silence, sets the timer, and is in the lineage.

**Test.** `WindowsTest.anIdleClockStartsAtADeployThoughItsSourceIsQuietAlready`.
