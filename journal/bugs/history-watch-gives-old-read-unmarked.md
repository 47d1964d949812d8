# A watch handed out an old read, unmarked

Found by a model checking recorded histories.

**Showed:** A session had read `label` 3 at epoch 4. Three seconds later its watch reported `label` 2 at epoch 3, not stale.

**Cause:** A read that took over an interval was kept for the caller's next call, however late that came.

**Fix:** The late read is dropped, and the next call reads anew through the session.

**Cost:** One more read each time that a watch turns stale.

**Test:** `RowWatchTest.aReadThatWasTooLateIsNotHandedOutAfterwards`.
