# A timer was lost if an outage also covered its row's deadline

Found by a model testing edge cases.

**Showed:** after a pause of 50 s, 0 of 20 timers fired that had been due 30 s before their rows expired.

**Cause:** the queue asked whether the row was live at the epoch's time.

**Fix:** a row is live past its deadline while an earlier timer is set. That also covers a pause of the timers, a burst and a restore.
The first fix wrote each such row anew, which [outgrew the heap](time-renewals-outgrow-heap.md). To give the row no deadline would keep it for good under a job that drops the timer.

**Test:** `TimersTest.aTimerThatWasDueBeforeItsRowsDeadlineFiresHoweverLate`. **Cost:** such rows outlive their lifetime while timers are paused.
