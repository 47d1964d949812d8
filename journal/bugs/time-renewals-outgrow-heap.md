# After an outage, the renewal of expired rows can end every node (open)

Found by a model attacking the fixes to event time.

**Shows:** with a heap of 256 MiB and 240 MB of rows a node, an outage covered the rows' timers and deadlines. After `accept-clock` all five nodes ran out of memory. In one run all timers fired after another start, and nothing was lost. In another, none had fired when the script ended. The shipped heap was not tried.

**Cause:** by reading, `TaskTimers` copies every expired row with an unfired timer to the heap to [renew](edges-timer-lost-in-outage.md) it. Firings are rationed, but renewals are not.

**Fix:** not attempted.

**Test:** [bugs/time-renewals-outgrow-heap](../../bugs/time-renewals-outgrow-heap/run), which is expected to fail.
