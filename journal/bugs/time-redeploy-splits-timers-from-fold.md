# After the upgrade, a deploy can make event timers fire out of order with their fold (open)

Found by a model attacking the fixes to event time.

**Shows:** a job had a look-up in event time that fed a fold on the same table. After the upgrade and a deploy of the same jar, five sessions counted as one.

**Cause:** the new plan puts the look-up and the fold into different rounds, and `DeclaredTiming` gives the timer the round of the first.

**Fix:** not attempted.

**Test:** [bugs/time-redeploy-splits-timers-from-fold](../../bugs/time-redeploy-splits-timers-from-fold/run), which is expected to fail. It needs `RELEASED`, a built checkout of the fifth release, so CI cannot set it up.
