# The newest backup of a subfolder could not be read

Found by a model testing the backup commands.

**How it showed.** A backup had been moved into a subfolder of its destination. `extract DEST/SUBFOLDER` missed its data, although `extract DEST/SUBFOLDER/NAME` worked. `restore` finds a backup in the same way.

**Cause.** `BackupAddress.resolved` looked further up for the data only if the address named the backup.

**Fix.** It also does so for a place's newest backup. That costs one listing of the place.

**Test.** `BackupSeriesTest.aBackupInASubfolderKeepsItsRowsAndCanBeRead`, which failed before the fix.
