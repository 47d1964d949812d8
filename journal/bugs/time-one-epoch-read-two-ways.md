# A deploy changed what an earlier epoch held

Found by a model attacking the fixes to timers.

**Showed:** paused timers kept 200 rows past their deadline. A deploy dropped the timer during a listing, which then ended after 50 rows.

**Cause:** readers judged every epoch by the newest job's timers.

**Fix:** the catalog has the batch time of its deploy, and a reader goes by the job that ran its epoch.

**Test:** `UnfiredTimersTest.aDeployThatDropsTheTimerChangesNoEarlierEpoch`. **Cost:** a read of an expired row looks up that job.
