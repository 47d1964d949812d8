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

## Runs before the first epoch ran beside the new segments

These were the manual's figures for `58f88c0`, at a quarter of Tidewater with the load on cores of its own. Their plots have been replaced.

### Dead nodes

    taskset -c 8-15 bin/tidetable scenario dead-node --server-cores 0-7 --viewers 2000000 --videos 500000 --warmup 30 --seconds 40

One of seven nodes with 2.5 million rows is killed 45 s after the load began. Commit `58f88c0` and the last release each ran three times, in turn, on a virtual AMD EPYC with 32 processors that ran nothing else.
**One run of three met the target for epochs, and none met the one for reads.**

| | Tidetable | last release (`403aa4e`) |
| --- | --- | --- |
| longest time without a new epoch (target: 1.5 s) | 1.48, 1.73, 1.98 s | 3.03, 3.58, 3.47 s |
| every partition serves again | 1.0, 0.9, 1.0 s | 2.2, 2.8, 2.8 s |
| reads of all keys, p99 of the worst second (target: 50 ms) | 97, 75, 76 ms | 963, 1,106, 1,139 ms |
| read p99 stays under 10 ms after | 7, 6, 8 s | 5, 5, 6 s |
| update p99 is first back under 20 ms after | 10, 10, 11 s | 7, 7, 8 s |
| reads marked stale, in thousands | 129, 121, 150 | 162, 183, 212 |
| three whole copies exist again | 7.6, 7.4, 8.4 s | 6.4, 7.1, 7.5 s |

Epochs stop for half as long as in the last release, and reads are far faster in the worst second. But latency takes one to three seconds longer to settle, and misses the target of 5 s.
The plot is of another run, on a busy host, where epochs stopped for 2.7 s.


The heirs have the rows in memory, so little of that time is loading. A first failure runs branches that have never run, and for some seconds the JVMs' compilers take half of the processor time.
So the first epoch is slow, and reads and updates miss their p99 for 6 to 11 s, or up to 20 s on a busy host. The journal has a trace.

### Other deaths, and pauses

Seven nodes on the busy host, 50 to 65 s after the load began. Half of Tidewater (`--scale 0.5`) is about the most that they hold on eight cores. Misses are in bold: **only `dead-pair` met its target for epochs, and no run met the one for reads.**

| | `dead-node`, 0.5x | `dead-controller` | `dead-pair` | `paused-node` | `paused-controller` |
| --- | --- | --- | --- | --- | --- |
| longest time without a new epoch | **1.8 s** | **4.9 s** | 2.9 s | **4.3 s** | **2.9 s** |
| its target | 1.5 s | 2 s | 3 s | 2 s | 2 s |
| passed over after | | | | 1.0 s | 1.7 s |
| every partition serves again | 1.1 s | 3.6 s | 2.3 s | 2.8 s | 3.1 s |
| reads of all keys, p99 of the worst second (target for one node: 50 ms) | **65 ms** | **131 ms** | 987 ms | **598 ms** | **541 ms** |
| seconds with lag over two intervals | 7 | 11 | 12 | 15 | 20 |
| three whole copies exist again (target: 120 s) | 10 s | 14 s | 17 s | 23 s | 23 s |
| the host's load average | 37 | 44 | 98 | 53 | 97 |

Every run also missed the target that all service levels hold again within 5 s: some reads were stale during the repair, or the paused node's return.
Runs differ widely. On slightly earlier builds, `dead-controller` stopped epochs for 2.7 and 3.1 s, and `paused-node` for 3.6 and 3.9 s. A `dead-pair` whose cores were shared with other work stopped them for 4.2 s.
In the `dead-controller` above, about two seconds passed before there was a new controller. When two nodes die, some partitions lose their standby too, and are loaded from disk while their reads wait.

| `stuttering-node` | |
| --- | --- |
| passed over after | 4.1 s |
| read p99 of the worst second until then | 14 ms |
| longest time without a new epoch | 1.9 s |
| read and update p99 are back at their earlier level | 15 to 20 s after the first stop, which misses the target of 10 |

In `slow-node`, one of five nodes was slow for 20 s. The host's load average was 31.

| `slow-node` | |
| --- | --- |
| passed over after | 3.9 s |
| read p99 of the worst second until then (target: 10 ms throughout) | **29 ms**, and **99 ms** during the takeover |
| longest time without a new epoch | 4.2 s |
| the last stale read | 10 s after the slowdown began |
| update p99 is under 20 ms again (target: 10 s) | **16 s** after it began |

So the takeover is worse than the slow node for some seconds. The heirs took 3.4 s to start their update logs, and the cause is not known.

| | `resize` | `rolling-restart` |
| --- | --- | --- |
| `--seconds` | 80 | 200 |
| steps | even 35 s after two were added; drained and retired in 16 s | 16 to 25 s a node; even 129 s after the first SIGTERM |
| partitions a node at the end | 660 to 694 | 764 to 879 |
| longest time without a new epoch | 1.3 s | 1.2 s |
| reads marked stale | **12%** | **4.6%**, all in the first 110 s |
| update p99 (limit: 20 ms) | **117 ms** | **77 ms** |
| the host's load average | 39 | 54 |

Reads turn stale on and off while partitions move, and stop doing so when the moves end. In a `rolling-restart` whose cores were shared with other work, 36% were stale.
In the same `resize`, at a load average of 53, the last release had 37% of its reads stale, and took 51 s to be even and 24 s to drain.
