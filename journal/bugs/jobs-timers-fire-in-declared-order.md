# A row's timers fired in the order of their declaration

Found by a model testing jobs.

**Showed:** after a restart across both its times, a mute lifted and then started, for good.

**Cause:** one timer's queue was emptied after another.

**Fix:** `BatchTimers` sorts all that is due by time. Of a row with several timers it asks the row itself which is next, so a timer that an earlier one sets, moves or cancels is right, and so is one that the budget has left in its queue.

**Test:** `TimersTest.aRowsTimersFireInTheOrderOfTheirTimes`. **Cost:** a copy of each due key and a sort. Rows with several timers are folded one at a time. Lineage has the firings, so no format changed.
