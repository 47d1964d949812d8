# A long interval froze an idle watermark

Found by a model testing the limits of 0.9.0.

**Shows:** with `--interval 11s`, a source with `advanceWhenIdle(15 s)` fell silent. 130 s later an acknowledged event was still not folded, and a window of 20 s had not fallen. Reads were not marked. At an interval of 15 s, `waitForStreams(5 s)` took 75 to 89 s.

**Cause:** the clock's fold judged the gap between two ticks by two constants. It counted at most 1 s as silence, and took over 10 s for an outage. A tick comes once an epoch, and the fold does not know the interval. The same constants made [a short outage count as silence](time-short-outage-counts-as-idle.md).

| option | verdict |
| --- | --- |
| Refuse long intervals for jobs in event time. | A documented setting would stop working. |
| Give the fold the interval. | The interval can change at a restart, so a replay would write other rows. |
| Learn the usual gap from the last ticks. | It needs a field in the clock's row, and overload would pass for the usual. |
| **The live epoch judges the gap, and tells the clock by a report.** | Chosen. Reports are in lineage. |

**Fix:** a tick may count 1 s or two intervals, whichever is longer. After a longer gap, a `GAP` report takes the rest off every wait, and the tick then counts all that is left. At the default interval nothing changes unless the cluster stands still. The fix takes effect when the upgrade is finalized.

**A trap:** a tick ages every stream, also one that has just given events. Counting a whole interval of 15 s against a wait of 10 s would forget each live stream at once, and make the slower ones late. So only the first second counts before the tick's decisions, and the rest after them.

**Test:** `GapsBetweenEpochsTest`, and [the script](../../bugs/replaced/limits-long-interval-freezes-idle-watermark).
