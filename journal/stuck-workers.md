# Telling a sick machine from a job that hangs

**The problem.** Tasks were timed when their epoch committed. So an owner that was a little late was fenced, and [one that never finished was not](bugs/members-blocked-output-stops-all-epochs.md).

**Who is stuck?**

| option | result |
| --- | --- |
| Fence the owner that the epoch waits for. | Rejected on reading. In an epoch of several rounds, every owner waits for the stuck one's records, so the epoch waits for all. A hung read task holds up no epoch at all, and only stops its stream. |
| Fence an owner whose round has run for long. | Rejected. A hot key or a large batch runs for long on any node. |
| Use the watchdog's time, as `status` does. | Rejected. It reads the clock for one record in 64, so code that takes 50 ms a record would look stuck. |
| **Count records, and report how long a worker has stood at one.** | Chosen. It costs one store for each record, and no clock. |

A worker on a crowded machine can stand still because it gets no core. So time counts only while the node's workers waited for cores for under three quarters of it.

**Is it the machine?** Nobody can know that without running the work elsewhere, and a fence does just that at little cost. If a second node gets stuck within a minute of such a fence, the job is taken to be the cause, and that node stays. The voters keep each fence's reason and time, so a new controller knows of the trial too. If more than two nodes are stuck, no trial is needed.

The first draft allowed one such fence at a time. That would have left two sick machines stopping the cluster for good. The rule now asks when the node got stuck: before the other's fence, or after it.

**What it costs.** A job that hangs on one key gets one healthy node fenced for a minute, and its history copied. A single record that takes over 4 s is run again on another node. If the heir is sick too, and shows it only on the inherited work, the cluster waits as it did before.
