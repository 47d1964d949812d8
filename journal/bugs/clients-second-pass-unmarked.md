# A row that was read twice in one call lost its stale mark

Found by a model reading the Redis port.

**Showed:** With scripted nodes, one row of a `readEach` was unmarked at an epoch that all owners had called stale. A Redis pipeline judges each row by its own mark.

**Cause:** An owner that was behind is asked again for exactly the highest epoch. After a stall it may have a later, fresh epoch by then, and it judges the epoch before by that one.

**Fix:** A row is fresh only if some owner has called its own newest epoch fresh during the call.

**Elsewhere:** Queries and listings judge an epoch by itself. `ReadsPropertyTest` now checks the mark, the session's writes and the order of epochs for every kind of read and port. That includes an `HGET` just after its own `TT.UPDATE`, which once failed on 0.6.0, and has not failed there.

**Test:** `ReadTest.aRowThatIsReadAgainAtAStaleEpochIsStaleToo`.
