# `--restart-lifetimes` gives an expiry to rows that had none

Found by a model testing the operator's tools.

**Shows:** rows were written before their table got a TTL. One TTL after a restore with that flag, all were gone.

**Cause:** every row that was live at the backup was loaded as a new write.

**Fix:** `Renewal` holds the rule for all formats: the flag only puts a deadline off. A row without one gets none. Elsewhere: a deadline beyond a shortened TTL stays, and so does that of a table whose TTL was removed, whose rows would otherwise last for good.

**Cost:** none.

**Test:** `RestoredLifetimesTest.restartingLifetimesOnlyEverPutsADeadlineOff`.
