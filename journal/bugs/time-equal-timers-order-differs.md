# Timers of one time fired in another order after a failover

Found by a model reviewing the fixes to timers, by reading.

**Showed:** a job that declares a row's timers in a loop over a `Set.of` has them in another order in each process. Timers of equal time fired in that order. A replay was right, since lineage has the firings.

**Cause:** ties went by the order of declaration on the owner.

**Fix:** they go by the order of the fields in the catalog, on batch time and in event time.

**Test:** `UnfiredTimersTest.timersOfOneTimeFireInOneOrderHoweverANodeDeclaresThem`. **Cost:** none.
