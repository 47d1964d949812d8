# Output records of partial epochs are dropped before they can be read (open)

Found by a model attacking the fixes to memory.

**Shows:** 200 updates fanned out, and were applied in pieces for longer than the 3 s that an output kept its records. A follower that was always waiting was told that it had missed 165.

**Cause:** a record's time counts from the batch time of its partial epoch, while reads show only the epoch before the run until the last piece has committed.

**Fix:** not attempted. It has the cause of [the rows that expire behind pieces](memory-pieces-expire-updated-rows.md).

**Test:** [bugs/memory-pieces-drop-output-records](../../bugs/memory-pieces-drop-output-records/run), which is expected to fail.
