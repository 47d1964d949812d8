# With a long interval, an outage of up to two intervals counts as idle time

**Open.** Found by a model testing [the fix for short outages](time-short-outage-counts-as-idle.md).

**Shows:** with `--interval 4s` and `advanceWhenIdle` of 5 s, the server is stopped for 6 s. The stream's next event is in order, and gets 422 `late`. At the default interval it is taken. With `--interval 10s`, 15 s of idleness and 17 s of outage, the post got 504 on every try for 150 s. The cause of that 504 was not found.

**Cause:** `SourceWatermark.gapReport` takes a gap of up to two intervals between ticks for an ordinary one, and counts it as silence.

Two fixes were considered, and neither was built:

| option | doubt |
| --- | --- |
| Count only one interval of a gap. | In this case that is 4 s of the 5, and the wait for the next epoch can use up the rest. |
| Start the wait anew after any gap of over an interval. | A busy cluster has such gaps all the time, so its idle watermarks would stand still, and reads would not be marked. |

A fix needs to know whether the nodes took input during the gap, which batch time does not show.

**Test:** [the script](../../bugs/outage-of-two-intervals-counts-as-idle).
