# Restoring a backup of the fifth release strands the dead letters of a look-up in event time (open)

Found by a model testing the operator's tools.

**Shows:** the restore renames their source to `backup:retry:STAGE`, and `resend` keeps them as letters that cannot be sent.

**Cause, by reading:** that stage's source is now `retry:held:STAGE`. `RestoredSources` keeps a letter's own source only if it was not live in the backup.

**Fix:** none has been tried.

**Test:** `bugs/operator-old-backup-strands-lookup-letters`.
