# A restore overwrote what expiries had written while it ran

Found by a model testing the operator's tools.

**Showed:** rows that expired between backup and restore were reported into a table whose own rows were loaded afterwards.

**Cause:** the job ran during the load, with only its timers paused.

**Fix:** the job is deployed with the parameter `tidetable.restoring`, under which the engine fires no timer and reports no expiry. The last step drops it.

**Tests:** `RestoringTest`, `RestorePropertyTest`.
**Cost:** none.
