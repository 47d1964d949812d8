# One failed read lets `--keep` delete another cluster's backup

Found by a model testing the operator's tools.

**Shows:** an empty cluster was backed up with `--keep 1` into another cluster's place, and one read of the manifest there failed. The other cluster's only backup was deleted.

**Cause:** the owner was not checked if no backup could be read, and pruning never checked it.

**Fix:** damage, which the store has shown, is now told apart from a read that failed. If reads fail and no backup can be read, the place is refused. Damage still does not stop the next backup. `Pruner` deletes a finished backup only if its `parts.json` has this cluster's id.

**Cost:** if `parts.json` has lost that id, pruning stops with a remark until an operator deletes the backup.

**Test:** `BackupSeriesTest`: `aPlaceIsRefusedWhileItsOwnerCannotBeRead` and `aDamagedBackupNeitherStopsTheNextNorStaysForGood`.
