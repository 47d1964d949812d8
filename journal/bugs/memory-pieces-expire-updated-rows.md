# A row expired although an update of it was acknowledged in time

**Found by** a model attacking the fixes to memory.

**How it showed.** Updates of a watched table fanned out, and were applied in pieces. Updates of another table waited behind them, and 3 to 16 of its 40 rows expired meanwhile. Each update then made a new row, without the old values.

**Cause.** Batch time went on during [partial epochs](stress-saved-updates-crash-loop.md), and a row's expiry follows batch time alone.

**Fix.** Batch time stands still from an overflow until its work is done, so every piece has the time of the epoch that overflowed. Afterwards it does not jump, or the rows that the pieces wrote would expire at once.
`BatchClock` treats the pause as it treats a stop of all nodes: it is made up at once if it is under 1% of the shortest lifetime, and otherwise by running 5% fast.

**Test.** `TimeInPiecesTest.aRowOutlivesTheWaitOfAnUpdateThatWasSavedInTime`.

**Cost.** After a long run of pieces, a job with short lifetimes has its batch time behind the clocks for twenty times as long. Its timers are late by as much.
