# An update whose `add` overflowed was answered as saved, and was not applied

Found by a model testing the core; the manual admitted it.

**Showed:** with `strikes` at 2^63 - 1, an update that set `banned` and added 1 to `strikes` got 200, and `banned` stayed false. A repeat under its key got 200 again.

**Cause:** a plain update was answered when it was logged, and judged only in its epoch, where all its edits were dropped. A retry looked at the verdict only if the update had conditions.

**Fix:** the owner adds up the sizes of the field's committed value and of the uncommitted updates to it (`SumRisks`). From 2^62 on, the update waits for its epoch's verdict, as a conditional one does.
If its sum did not fit, the caller gets 412, `UNMET` or `UnmetConditionException`, and so does every retry.

**Test:** `OverflowTest` in the simulator.

**Cost:** the protocol thread reads the row for each update that adds to an integer. Adds to a field beyond 2^62 take up to two intervals.
An account that may only update can learn from the answer whether a sum fitted.

The owner cannot see what the epoch that is running will do. That is [a bug of its own](core-overflow-beside-an-event.md).
