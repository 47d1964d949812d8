# After the upgrade, nodes refuse the job that founded their cluster (open)

Found by a model attacking the fixes to event time.

**Shows:** a cluster was founded with a job in which one stage in event time feeds another on its table. After the upgrade every node exited with "cannot run the job".

**Cause:** each start checks the founding job as if for a new cluster, also on a folder that has data.

**Fix:** not attempted.

**Test:** [bugs/time-upgraded-nodes-refuse-to-start](../../bugs/time-upgraded-nodes-refuse-to-start/run), which is expected to fail. It needs `RELEASED`, a built checkout of the fifth release, so CI cannot set it up.
