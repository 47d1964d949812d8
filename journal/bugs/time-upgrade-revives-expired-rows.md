# The upgrade brought back rows that had expired under the last release

Found by a model attacking the fixes to timers.

**Showed:** under the release, 20 rows expired while their timers were paused. After the upgrade they were all back, and their timers fired.

**Cause:** checkpoints and lineage still hold expired rows. [Timers keep rows](time-renewals-outgrow-heap.md) from their date on, and those of a catalog without dates counted from the beginning.

**Fix:** such timers keep no row. A controller that finds such a job with lifetimes deploys it again with the same plan, dated at the last commit, before it runs any other request.

**Test:** `UnfiredTimersTest.afterAnUpgradeTimersKeepOnlyTheRowsThatTheEarlierReleaseStillHad`. **Cost:** the upgrade raises such a job's version by one.
