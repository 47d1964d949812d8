# A history dated an expiry at the restore

Found by a model testing the operator's tools.

**How it showed.** A ban expired between a backup and its restore. The restored cluster showed the ban as of 35 s after its end.

**Cause.** An expiry got the time of the epoch that reported it. Any stop of the cluster had the same effect.

**Fix.** An expiry gets the row's deadline. So a history's newest change may be too old to keep, and may be dated before a timer's write that was made up late. Trimming allows for the first. A read as of a time searches from the newest change, which allows for the second.

**Cost.** None in speed. An expiry's time is no longer that of its epoch.

**Test.** `LateWorkPropertyTest` compares histories, and `HistoryTest.anExpiryIsDatedByItsDeadlineHoweverLateItIsRecorded` reads them.
