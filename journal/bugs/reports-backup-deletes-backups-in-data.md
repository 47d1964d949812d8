# A backup deletes the backups in its `data` folder

Found by a model testing the operator's tools.

**Shows:** a backup to `X` deleted all backups in `X/data`, and a backup to `X/data` deleted the rows of those in `X`. Neither had `--keep`. A backup that was renamed lost its rows at the next run.

**Cause:** any folder with a backup's name and no manifest at the expected level counted as a leftover, and all files under it were deleted. Folders with other names were not looked at.

**Fix:** `Pruner` deletes only files whose names a backup writes at that level. A place without a finished backup is refused if those folders hold any other file. A finished backup under another name keeps its data, is never pruned, and can be restored by that name.

Elsewhere: of two backups that overlapped, the earlier could write its manifest after the later had deleted its files. The later now deletes the earlier's marker first, and the earlier looks for that marker after it has written its manifest.

**Cost:** one look for a manifest in each other entry of the place.

**Test:** `BackupSeriesTest`: `aPlaceAndItsDataFolderCannotBothTakeBackups`, `filesThatNoBackupWroteStay` and `aRenamedBackupKeepsItsRowsAndCanBeRead`.
