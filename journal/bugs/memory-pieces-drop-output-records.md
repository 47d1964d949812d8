# Output records of partial epochs were dropped before they could be read

**Found by** a model attacking the fixes to memory.

**How it showed.** 200 updates fanned out, and were applied in pieces for longer than the 3 s that an output kept its records. A follower that was always waiting was told that it had missed 165.

**Cause.** A record's time counted from the batch time of its partial epoch, while reads showed only the epoch before the run until the last piece had committed.

**Fix and cost.** Those of [the rows that expired behind pieces](memory-pieces-expire-updated-rows.md): batch time stands still during the run, and does not jump after it.

**Test.** `TimeInPiecesTest.whatThePiecesWriteHasItsWholeLifetimeOnceItCanBeRead`.
