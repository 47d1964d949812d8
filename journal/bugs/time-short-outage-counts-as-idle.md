# A short outage counted as a source's silence

Found by a model testing event time in 0.9.0.

**Shows:** a source has `advanceWhenIdle(5 s)`, and the server is down for 6 s. The watermark jumped over the outage, and the live sender's next event was refused as late. After an outage of 14 s it was taken.

**Cause:** the idle wait started anew only after a gap of over 10 s between ticks. A shorter gap counted in full.

**Fix:** the [report of a gap](limits-long-interval-freezes-idle-watermark.md) lengthens the idle wait by the time in which the cluster stood still. A gap of over three of the longest ticks, which is 3 s by default, starts the wait anew.

**Rejected:** starting anew after every gap of over 1 s. Bulk input makes epochs of up to four intervals, so the watermark of another, idle source would stand still for the whole load.

**Cost:** after a failover of over 3 s, a source that was already idle waits for its duration once more, as `advanceWhenIdle` promises for an outage.

**Test:** `GapsBetweenEpochsTest`, and [the script](../../bugs/replaced/time-short-outage-counts-as-idle).
