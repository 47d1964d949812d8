# A kept backup lost its rows in a subfolder with a `data` link

Found by a model testing the fixes of backups.

**How it showed.** A backup was moved into a subfolder that had `data -> ../data`, and had taken no backup yet. The next backup above it deleted its rows.

**Cause.** `KeptBackups` [passes over the backups that were taken in a subfolder](operator-backup-into-subfolder-loses-kept-backup.md), and tells them by the names in its `data/`. Through the link, those were the names of the place above.

**Fix.** It passes over none if the subfolder's data is linked.

**Cost.** Pruning reads the manifests in such a subfolder.

**Test.** `BackupSeriesTest.aBackupKeepsItsRowsInASubfolderThatLinksToItsData`, which failed before the fix.
