# A row expires although an update of it was acknowledged in time (open)

Found by a model attacking the fixes to memory.

**Shows:** updates of a watched table fanned out, and were applied in pieces. Updates of another table waited behind them, and 3 to 16 of its 40 rows expired meanwhile. Each update then made a new row, without the old values.

**Cause:** batch time goes on during partial epochs, and a row's expiry follows batch time alone. `Folder.update` stops at the first watched update past the quota, so all later ones of that partition wait.

**Fix:** not attempted. It came with [partial epochs](stress-saved-updates-crash-loop.md), which ended a crash loop. Holding batch time during a run of pieces should end it.

**Test:** [bugs/memory-pieces-expire-updated-rows](../../bugs/memory-pieces-expire-updated-rows/run), which is expected to fail.
