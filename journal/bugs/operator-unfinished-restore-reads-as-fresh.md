# A half-restored cluster gave fresh reads

Found by a model testing the operator's tools.

**How it showed.** After `restore` had been killed, reads of backed-up rows found no row and were not marked stale. `status` was healthy, with a note.

**Cause.** An unfinished restore kept out only events and updates.

**Fix.** Reads are stale, and `status` is unhealthy, until the restore ends or is given up. A copy that is being loaded already had that rule.

**Test.** `UnfinishedRestoreTest.itGoesOnOnlyWithTheFirstRunsLifetimes`.
