# A row expires although an update of it was acknowledged in time (open)

Found by a model attacking the fixes to memory.

**Shows:** updates of a watched table fanned out, and were applied in pieces. Updates of another table waited behind them, and 3 to 16 of its 40 rows expired meanwhile. Each update then made a new row, without the old values.

**Cause:** batch time goes on during partial epochs, and a row's expiry follows batch time alone. `Folder.update` stops at the first watched update past the quota, so all later ones of that partition wait.

**Fix:** tried, and not kept for lack of time to test it. With batch time held still, 300 simulator seeds passed. With two other changes beside it, the script passed once. It came with [partial epochs](stress-saved-updates-crash-loop.md), which ended a crash loop. Holding batch time during a run of pieces is the fix to finish.

**Test:** [bugs/memory-pieces-expire-updated-rows](../../bugs/memory-pieces-expire-updated-rows/run), which is expected to fail.
