# A watch lost a change after its caller's timeout

Found by a model checking recorded histories.

**Showed:** After `nextAsync().orTimeout(…)` had timed out, ann was banned. No later event told of that.

**Cause:** The watch read on, noted the change as told, and completed a future that nobody held.

**Fix:** Each call checks whether the last one's future ended with the event that was offered. If not, the watch forgets those rows' digests and returns to its position before, so the next read finds the changes again. A call that comes while a read is open takes that read over.
Keeping the event for the next call would have been simpler, but [it may be old by then](history-watch-gives-old-read-unmarked.md).

**Cost:** One more read after such a timeout.

**Test:** `RowWatchTest.aChangeThatComesAfterItsCallWasGivenUpIsInTheNextEvent`.
