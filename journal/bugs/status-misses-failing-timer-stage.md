# A timer's stage that always threw was shown as ok

Found by a model testing the status.

**How it showed.** 600 firings became dead letters, and the stage showed 1,200 records.

**Cause.** The record that cancels a failed timer passes the same stage, and counted as a success.

**Fix.** It is left out of the count. Event timers take the same path. Lineage is unchanged.

**Test.** `TimerStatusTest.aTimerStageThatAlwaysThrowsCountsNoSuccess`.
