# One I/O error makes a backup delete a finished one

Found by a model testing the operator's tools.

**Shows:** one `stat` of an earlier `backup.json` failed, and a run without `--keep` deleted that backup.

**Cause:** `Files.isRegularFile` answers false on any error, so the backup counted as unfinished.

**Fix:** `FolderStore` asks `Presence`, for which only "no such file" is absence. A link that leads nowhere is an error too, since its disk may not be mounted. `Pruner` reads all backups before it deletes any, and stops with a remark if one cannot be read.

**Cost:** nothing is pruned while one backup in the place cannot be read.

**Test:** `BackupSeriesTest`: `aBackupThatCannotBeLookedAtIsNeitherDeletedNorPassedOver` and `aLinkedBackupCountsEvenWhileItsDiskIsAway`.
