# Failing over in one step

This follows [failover.md](failover.md) and [one-detector.md](one-detector.md). Seven nodes with 4,096 partitions shared eight cores, on a host whose other cores had three to five times more work than they could do.
So we traced each message's processor time beside its wall time, and trust the first. Every figure is from one run.

## What a trace showed

| step | processor time | wall time | done |
| --- | --- | --- | --- |
| A killed process closes its sockets | | 0.1 to 0.85 s | The kernel frees its memory first. Passing over bounds this at 0.7 s. |
| The controller notices | | up to 25 ms | The link tells it at once. |
| An election | | 350 to 1,400 ms by Ratis's code | Followers stand in turn, at once if the port has closed. |
| Expelling, then planning | two records | | One record, planned on the state as it will be. |
| Planning 1,755 trios | 37 ms | up to 358 | Arrays and loops in place of comparators gave 29 to 36 ms, so next to nothing. The time is the interpreter's. |
| From the start of planning until a member has that record | | 130 to 1,000 ms | It was 1,755 decisions, encoded for each member and decoded on every voter. It now names each trio once, and takes 150 to 240 ms. |
| A member follows it | 30 to 55 ms | up to 560 | Left. It is a pass over the partitions in each role. |
| New segments | 5 to 15 ms a record on every node, in 5 to 8 records | 700 ms on a starved node | They are gathered for 250 ms, or until the last comes. One to four records. |
| The balancer, before the first tick | 23 ms and a record | 75 ms | It waits. |
| Checkpoints while no epoch runs | over 50 records a second | | Gathered too. |
| The first epoch | | 0.5 to 1.6 s | Left. |

Ratis sleeps for a random timeout, and only then looks whether that much silence has passed. So it is both too quick and too slow. Shorter timeouts would not do: the leader steps down after the same time, and a pause of 300 ms must not depose it.

## What is left: the compilers

For four seconds after a death, the six optimising compilers took 2 to 2.8 cores of the 4 to 5.7 in use, against 0.3 before. One node threw away about a hundred optimised methods. No few causes stood out: an abort, a refusal,
a second attempt and a closed connection each take branches that had never run. The protocol thread's tasks then took five to seven times their processor time, and reads and updates missed their p99 for 5 to 20 s.

| option | so |
| --- | --- |
| A drill: abort an epoch and swap some partitions in a cluster's first seconds of load | Not built. It would help a benchmark's first failure more than a cluster that has been balancing for a day. |
| The compilers at nice 19, by `CompilerThreadPriority` | 1.9 s without an epoch against 2.7, in one run each, but the default has also had 1.8. Reads were stale for longer afterwards. Left. |
| A smaller first epoch | Not built. It shortens the longest gap, and not the time until reads are fresh. |

Against the last release, in turn, the longest time without an epoch went from 3.9 s to 2.7 for a node, and from 4.9 to 2.7 for the controller. Standbys came in the same change, and the shares of the two were not measured.
Of those 2.7 s for a node, 0.5 had passed when the controller began to plan, 1.2 went to the two records and the logs, and 1.1 to the first epoch. In a run with a paused node, one pair of survivors took a second longer than the rest to start their logs. We did not find why.

## A planned stop

At SIGTERM a node gave up only what it owned. Its exit then aborted an epoch, began 1,956 terms at once, and cost a tick of freshness for the producers that it still served.
It now turns producers away, leaves its trios 256 at a time, and is expelled between epochs. The script for that found an older flaw: of two attempts at one offset the first to report won, however short, so a producer that changed nodes lost an epoch.
Two of thirty seeds still had stale reads. We guessed that the lead changed too late in the interval, and moving that made it five. The node had in fact stopped while it still led, so it now waits for that too.
In thirty seeds, a restart of each node in turn then had no stale read and no abort. On real processes, on the crowded host, no exit aborted an epoch, but the first swaps ran cold and 4% of reads were stale.
