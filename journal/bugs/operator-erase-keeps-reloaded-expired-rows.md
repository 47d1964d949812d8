# After a restart, an erasure saved rows that had expired long ago

Found by a model testing the operator's tools.

**Showed:** rows that named a key expired, the nodes were restarted minutes later, and the key was erased at once. `erase` returned, and the new checkpoints held the key.

**Cause:** sweeping is [not in lineage](operator-restart-reports-old-expiries.md), so a load brings expired rows back until the sweeper has made another pass. A base left out only tombstones.

**Fix:** a partition keeps the rule that each recent epoch gave its sweepers (`SweepRules`). A base leaves out what the last such epoch up to its own could have swept.
So it keeps the rows that timers keep, that saved updates may meet, and whose expiry is still to be reported.

**Test:** `SweptRowsTest.aBaseHasExpiredRowsOnlyIfTheyAreStillToBeReported`. **Cost:** one small record for each table and partition in each epoch. It was not measured.

A copy that had run no epoch had no rule, which was [mended later](operator-erase-restart-saves-expired.md).
