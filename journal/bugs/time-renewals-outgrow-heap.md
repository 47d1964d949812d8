# After an outage, the renewal of expired rows could end every node

Found by a model attacking the fixes to event time.

**Showed:** with a heap of 256 MiB and 240 MB of rows a node, an outage covered the rows' timers and deadlines. After `accept-clock` all five nodes ran out of memory, in one run again after another start.

**Cause:** to [save its timer](edges-timer-lost-in-outage.md), an epoch copied every expired row with an unfired timer to the heap and into lineage. Firings are rationed, but those renewals were not.
They also brought back expired rows that were not swept away yet, if a deploy made a timer of one of their integers.

**Fix:** nothing is renewed or copied. A row is live past its deadline while an earlier timer is set, for readers, folds and the sweeper of every copy (`UnfiredTimers`).
The control state dates each timer as its deploy takes effect (`TimerDates`), and a timer keeps only rows that were live then. So no copy can have swept away a row that another counts as live.
A mark in each round's lineage says that the rule held, so older lineage replays as it ran.

| other option | why not |
| --- | --- |
| Ration the renewals | The rows that wait would look missing, and an event would write over them. |
| Renew by key alone | It still takes memory for each row, and needs the same agreement among the sweepers. |

A job that an earlier release deployed [gets its dates at the upgrade](time-upgrade-revives-expired-rows.md).

**Test:** `UnfiredTimersTest`. **Cost:** 2 bytes of lineage for each round of a job with timers, and a look at the timers of each expired row that is met. The sweeper goes on walking a table in which such rows wait.
