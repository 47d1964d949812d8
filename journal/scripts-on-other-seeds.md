# Scripts that failed on other seeds

## The problem

A scripted test of the simulator runs with seed 1. [A check](independent-check-0.7-whole-epochs.md#scripts-on-other-seeds) ran the scripts with seeds 1 to 20, and `StaleReadsTest` failed on seven of those, against two at `1c6006eb`. That looked like a loss of freshness.

**It was chance.** On the next hundred seeds, the case that failed most did so 13 times at `1c6006eb`, and 17 times at `910fe9ae`. But tracing each failure found two older flaws of the system.

## What each failure was

| script | seeds | cause | done |
| --- | --- | --- | --- |
| `StaleReadsTest.aMemberThatOwnsNothing…` | 4, 5, 8, 12 | A retransmission added over 50 ms to a pause of 200, so the epoch opened without that member's report. Such an epoch makes no read fresh, and the next tick came 25 ms after reads had turned stale. | The late report now brings the next tick forward. The script gained a pause of 300 ms, which failed without the fix. |
| the same | 6, 7 | The simulator drew 277 and 268 ms for the commit in the control log, on top of the pause. Those reads were rightly marked. | Nothing. |
| `StaleReadsTest.aLateReadTask…` | 3 | The slowed task outlasted the node's wait of half an interval, so its batch rightly went into the next epoch. | Nothing. |
| `UnloadableJobTest.itsLineageWaits…` | 6, 14 | The job became loadable on all nodes at once, but each node tries again at its own time. When three had succeeded, the controller fenced the others for lacking the job. The check had blamed the script for posting to a fenced node. | Those nodes now get one more try. The script now also requires that nobody is fenced, which failed on six of twenty seeds without the fix. |
| `RevealTest.soDoesAnOwner…` | 3, 6, 18, 19 | The takeover ended about when the hidden epoch was revealed, or later, so the new owner rightly gave that epoch. | Nothing. |
| the same | 14, 17 | The owner was the controller, which the script rules out by an assertion. | Nothing. |
| two cases of `FencingTest` | 12 | As the check found, one partition was empty when its node was fenced. | Nothing. |

With the first fix, `aMemberThatOwnsNothing…` fails on none of seeds 21 to 120, at either length of the pause.

We could have lengthened the wait for a late report instead. That would delay the commit of all other input for a member that the epoch does not need, and any limit would have had the same edge.

## What we left alone

The remaining scripts could pass on every seed if they excused drawn delays. `CommittingTwiceTest` did that for a while, and was milder for it. A script that is exact on one seed catches more, so it has its strict form again.
Twenty seeds cannot tell a rate of 10% from one of 30%. Compare builds on a hundred.
