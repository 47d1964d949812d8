# What a controller's death costs

## The problem

`bench/weather controller` had given 1.4% stale reads at `1c6006eb`, and later 5.9%. The target is 1%. Each figure was from one short run, on different days.

**We found no regression.** We ran both builds at the same time for 60 s, on eight cores each. `1c6006eb` then had 5.7% stale reads, and the newer build 1.8%. Three more runs of newer builds gave 1.6%, 1.1% and 1.5%.
A run has only three or four deaths. The first strikes six seconds after the load has begun, in cold JVMs, and its cost varies most.

## Where the time goes

These are three deaths among 15 nodes with 4,096 partitions, leaving out the run's first.

| step | ms |
| --- | --- |
| The kernel closes the dead process's sockets, and a voter stands. | 75 to 100 |
| Ratis elects that voter, and commits the first entry of its term. | 110 to 150 |
| The new controller plans the takeover. | 45 to 90 |
| That record commits, and the controller ticks. | 80 to 125 |
| The epoch opens. | 45 to 185 |
| The epoch commits. | 110 to 160 |

That makes 530 to 750 ms. Reads turn stale 975 ms after the last committed tick, which lies 100 to 600 ms before the death. So the target needs a failover that is about 200 ms shorter.

We suspected a sleep of 100 ms in Ratis, since the elections took so nearly the same time. Its log shows none. The time is code that runs for the first time, and a new log segment on each voter.
A node that becomes the controller loads 570 classes within half a second, 300 of them lambdas. Loading the named classes ahead would cover only a third of those.
An ahead-of-time cache of the JVM, trained on a failover, should cover all of them. We did not try it, because it must be built for each JDK and class path.

## Redis reads

No epoch [spreads](commit-before-the-lease-ends.md) for 700 ms after an election. Redis reads should [get the epoch before](revealing-epochs.md) meanwhile, as long as that epoch is fresh. The trace showed three needless waits.

| wait | change | gain |
| --- | --- | --- |
| A new controller knew nothing of freshness, and so never hid its first epoch. In two of four deaths, reads waited for 230 and 320 ms beside a fresh epoch. | The controller starts from what its own node was last told. | In `simulate weather 15 120`, bad Redis reads fell from 3.3% to 1.2%. One run each. |
| The controller's thread spent 110 ms on planning moves, and missed the moment of a reveal. It then put that moment off, although reads were already waiting for it. | A moment that has passed stays. | 115 ms for each such commit, in `RevealTest`. |
| With both changes, real nodes gained nothing. A new controller has timed no commit, so it named a moment 4 ms ahead, and was then busy for 20 ms. Simulated controllers are never busy. | A commit gets the longest delay at once while an earlier decision has yet to spread. | `RevealTest` has the busy controller. |

**On real nodes the totals show no gain:** 7.5% and 5.8% of Redis reads were bad before these changes, and 7.4% after them. In that last run, the earlier epoch was stale by the first commit in all three deaths, so nothing could be hidden.
Over half of its bad reads fell in the first eight seconds, while cold JVMs filled the cores.

## Pauses

`bench/weather pauses` gave 4.7% stale reads on an unchanged build that had given 23%. Epochs took 73 ms in this run and 200 in that one, so both fit [the arithmetic](slack.md).
Nearly all stale reads came from pauses of over 750 ms, and no node was fenced. We found no small change for that. It would take a failover that is over within about 300 ms.
