# A restore takes an older backup if it may not read the newest

Found by a model testing the operator's tools.

**Shows:** root took the newest backup. A service account's restore loaded the one before, and did not say so.

**Cause:** as in [operator-backup-deletes-earlier-backup](operator-backup-deletes-earlier-backup.md).

**Fix:** the error now ends `restore` and `extract`, and both name the backup that they read. Elsewhere: a backup whose folder was a link was passed over too, and now counts.

**Cost:** none.

**Test:** `BackupSeriesTest.aBackupThatCannotBeLookedAtIsNeitherDeletedNorPassedOver`.
