# After an upgrade, a backup can mark live rows as expired

Found by a model testing the operator's tools.

**Shows:** a table has a lifetime, a timer and `changes()`. Timers are paused under the fifth release, the cluster is upgraded, and rows pass their deadline, kept by their unfired timers.
A backup before the next deploy marks those rows as expired, and `import` of its file leaves all 100 out, and says so.

**Cause:** `ExpiredRows` finds a table's timers by their names in the catalog. The fifth release stored none, and the upgrade gives all timers one date without running the job. The first deploy names them.

**Why it stays:** only the job can say which integer fields are timers. Taking each for one would revive rows that had truly expired. The backup command would have to run the job's code, or nodes would have to mark the rows. Neither has been built.

**Test:** `bugs/operator-upgraded-backup-marks-live-rows`.

**Since 0.7.0:** Such a backup is now refused until a deploy has named the timers. See [deploys and imports](../deploys-and-imports.md).
