# A kept backup lost its rows once its subfolder became a destination

Found by a model testing the operator's tools.

**How it showed.** A backup was moved into `backups/monthly/`, as the manual advises. Another was then taken straight into that folder. The next backup into `backups/` deleted the first one's rows, and every command ended with 0.

**Cause.** Both pruning and reading took a folder with a `data/` for a place that has nothing to do with the one above it.

**Fix.** `KeptBackups` enters such a folder too, and passes over only the backups that were taken there. `BackupAddress` goes up to the nearest `data/` that holds the backup's files.

**Cost.** A backup lists the destinations below its own. A renamed backup in one of them that cannot be read now stops the pruning above it too.

**Test.** `BackupSeriesTest.aBackupKeepsItsRowsInASubfolderThatIsADestinationToo`, which failed before the fix.
