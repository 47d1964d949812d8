# `restore --restart-lifetimes` brought back rows that had expired before the backup

Found by a model testing backups.

**Showed:** a table whose changes the job took was empty before the backup, and had over 30,000 live rows after the restore.

**Cause:** such a backup [holds expired rows](operator-backup-drops-expiries.md) whose expiry is yet to be reported, and the flag dropped every deadline.

**Fix:** in such a table, a row whose deadline was no later than the backup's batch time keeps it, and its expiry is reported. The backup reads that time before it copies the rows.
An `import` of a backup's file still takes every line.

**Test:** `RestartLifetimesTest`. **Cost:** none.
