# A backup of `main` is restored as another job

Found by a model reading the code.

**Shows:** `restore --job X`, of a backup that had only `main`, made a job X from it.

**Cause:** a backup did not name its first job, so its only job went by any name.

**Fix:** `parts.json` names the job, and a restore under another name is refused.

**Cost:** backups have format 7. Earlier ones do not name their job, and still go by any name.

**Test:** `BackupSeriesTest.aBackupOfMainIsNotRestoredAsAnotherJob`.
