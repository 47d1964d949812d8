# A rollback of a job that never ran loses pending expiries and rows that timers kept

Found by a model testing the operator's tools.

**Shows:** a job without a timer or without `changes()` is deployed, commits no epoch, and is rolled back. Rows that unfired timers kept past their lifetime are gone, and their timers never fire. Expiries that were yet to be reported never are. This was seen in the engine, not on real processes.

**Cause:** `TimerDates` and `WatchDates` keep a date only while every deployed job has the timer or watch, whether that job ran or not.

**Why it stays:** the dates would have to come from the last job that committed an epoch. That is safe only if no copy has swept such rows under the job in between, also in an aborted epoch or a load. Otherwise copies would differ, which is worse. No fix has been tried.

**Test:** `RollbackDatesTest`, with and without the rollback.

**Since 0.7.0:** A deploy that drops a timer or a watch is now refused unless it names it. See [deploys and imports](../deploys-and-imports.md).
