# A standby's load passed the memory limit

Found by `BatchAtTheLimitTest.moreNodesLetItEnd` with `-DscriptSeed=2`.

**Showed:** a node that rebuilt a standby held 341,760 bytes of rows under a limit of 330,000. No answer was wrong.

**Cause:** a load looked at the memory only between epochs, and judged a standby's size by its lineage. One epoch's lineage had made six times its size in rows.

**Fix:** the load of a standby or a transfer target now has the guard that a standby's folds had. It looks after each chunk's worth of lineage, and gives up when memory is full.
An owner's load still looks only between epochs. It cannot pause within one, and starting again would never end for an epoch whose rows must be spilled on the way.

**Test:** `StandbyOfALargeEpochTest`, which the mutant `load-a-standby-past-the-limit` fails.
