# A restore says that rows have expired, and serves them for a new lifetime (open)

Found by a model attacking the fixes to backup and restore.

**Shows:** a table had a lifetime and an earlier timer. A backup was restored after its 20 rows had expired. `restore` said so, and all 20 were then live.

**Cause:** by reading, `TaskTimers` [renews](edges-timer-lost-in-outage.md) each expired row with an unfired timer, with a lifetime from the present epoch, however old the timer is.

**Fix:** not attempted.

**Test:** [bugs/backup-restore-revives-expired-rows](../../bugs/backup-restore-revives-expired-rows/run), which is expected to fail.
