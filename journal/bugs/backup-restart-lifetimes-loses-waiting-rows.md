# A restore lost live rows that a paused timer had kept

Found by a model attacking the fixes to restores.

**Showed:** rows of a watched table were live past their deadline, because their timers were paused. After `restore --restart-lifetimes` they vanished as soon as the timers fired.

**Cause:** the restore [took them for expired](backup-restart-lifetimes-revives-gone-rows.md), and their firing was [dated back](backup-restore-revives-expired-rows.md) as if the first cluster had fired it on time.

**Fix:** the restore tells such rows by the engine's own rule. A firing is dated back only if the row's deadline fell between the backup and the end of the restore, and never if the job's timers were paused.

**Test:** `RestartLifetimesTest` and `UnfiredTimersTest.aRestoredRowFiresItsTimerAndExpiresWhenItWouldHave`. **Cost:** none.
