# Failure scenarios on earlier builds

These runs stood in the manual before 0.7.0. The first two sections are of early builds of 0.7.0. [The manual](figures-before-0.9.md#failures) has the figures of the release.

## Weather

`bench/weather NAME…` keeps one kind of fault striking 15 local nodes under a light, checked load; `--help` lists the kinds. `simulator/simulate weather 15` does the same in the simulator.
Plain Redis reads cannot be marked stale, so they count as bad if they are refused or take over 50 ms.

    taskset -c 0-7 bench/weather --seconds 30 kill-10 pauses

| weather | stale reads in 0.6.0 | in early builds of 0.7.0 | target | bad Redis reads |
| --- | --- | --- | --- | --- |
| `kill-10` | 31% | 0.03%, 0.44% | 0.5% | **18%** |
| `controller` | 9% | **5.9%** | 1% | **23%** |
| `pauses` | 29% | **16%, 21%, 23%** | 2% | **25 to 29%** |
| `producer`, with 205 partitions | 24% | 0 | 0 | 0.07% |
| `slow-disk-50` | 0 | 0.44% | | 0.75% |
| `rolling`, two nodes | 0.2 to 0.7% | 0 | 0 | **1.5%** |

These are single runs of 30 to 44 s, of different builds of this release, each beside another such cluster on other cores. The figures of 0.6.0 are from another day. No answer was wrong, and no read was old and unmarked.
The nodes had 4,096 partitions and the quick compiler alone, and epochs took 110 to 230 ms. The simulator gives no stale read for kills, and **2.4%** for pauses. On cores crowded by other work, `pauses` had **29%** stale reads and `controller` **32%**.

- **Pauses are not hidden.** They are waited out, so a beat, an epoch and the pause must [fit in two intervals](../docs/settings.md#slack). [The journal](slack.md) has the arithmetic.
- In `rolling`, no node owned more than 1.15 shares. A node stopped in 7 to 8 s, and the next could be restarted 14 to 15 s later.
- `producer` shows [the narrower P6](../docs/guarantees.md#p6-fresh), and no gain in speed.
- The slow disk was fenced after 6.3 s. Update p99 of a second then fell from 105 ms to 30 in the median second, and was **up to 198**.
- Redis reads wait for a lost node's read lease whenever an epoch commits before its end.

## A death under load

    taskset -c 11-15 bin/tidetable scenario dead-node --server-cores 0-10 --scale 1.2 --viewers 2000000 --videos 300000 --warmup 40 --seconds 25

One of seven nodes on 11 cores died at 1.2x, while an epoch was open. This is one run, and **it misses every target.** No answer was wrong, and no request failed.

| | measured | target |
| --- | --- | --- |
| time with stale reads | **1.2 s** | 0.2 s |
| longest time without a new epoch | **1.3 s** | 0.8 s |
| update p99 is under 20 ms again | **not within the run's last 10 s** | 2 s |

Three copies existed again after 9 s. Most of the delay is [code that runs for the first time](death-under-load.md).

The sections below were measured on 0.6.0 or earlier. Since then epochs [no longer wait for a lost node's read lease](commit-before-the-lease-ends.md).

## Method

Unless a section says otherwise, the load is a quarter of Tidewater (500,000 events, 50,000 reads and 12,500 updates a second), with 4,096 partitions and default settings. The nodes share eight cores, and the load has others.
There are 11 million rows. The machine is a virtual AMD EPYC Turin with 32 processors, on a shared host whose speed changed by a factor of two between runs. A few of its other processors were often busy too.
Each figure is from one run, shorter than the three minutes that a claim about the service levels needs. The runs are of `235a124b`, or of builds a few commits before or after it. **No answer was wrong, and no request failed unless a section says so.**

## Dead nodes

    taskset -c 8-15 bin/tidetable scenario dead-node --server-cores 0-7 --seconds 35

**On a good host a dead node or controller stops epochs for 1.6 s at most, and a silent one for about 2 s. On a crowded host every target for epochs can be missed.** All runs are here, and misses are in bold.
These runs lack the wait for the lost node to [lose its read lease](../docs/contributing/protocol.md#rules). That holds the updates of its partitions until 0.7 s after it was last heard, or after a new controller was elected. It holds an epoch only while reads stay fresh.
A run counts as crowded if the load generator needed 44% of its cores or more, where it usually needs 34 to 40%. In most of those, reads were stale before the fault.

| | load | longest time without a new epoch, s | the same on a crowded host | target | read p99 of the worst second, all keys, ms | the same, crowded | three copies again, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `dead-node` | 0.25x | 1.3, 1.3, 1.2 | **2.3** | 1.5 | 31, 40, 40 | **98** | 18 to 27 |
| 0.4.0, in turn | 0.25x | **6.4, 7.8, 4.9** | | | **3,932, 4,915, 3,375** | | 20 to 24 |
| `dead-node` | 0.5x | | **3.9** | 1.5 | | **1,655** | 39 |
| 0.4.0, in turn | 0.5x | | **11.5** | | | **4,850** | 37 |
| `baseline` (`64bbb2c`), in turn | 0.5x | | **8.8** | | | **2,785** | 17 |
| `dead-node` | 0.75x | 0.9 | | 1.5 | 25 | | 17 |
| [`dead-controller`](plots/dead-controller.svg) | 0.25x | 1.5, 1.6 | **5.8** at 0.5x | 2 | 40, **67** | **395** | 19 to 29 |
| [`paused-node`](plots/paused-node.svg) | 0.25x | **2.1** | **2.4, 3.8** | 2 | 24 | **55, 469** | 21 to 34 |
| [`paused-controller`](plots/paused-controller.svg) | 0.25x | 1.9 | **2.5, 5.6**; **3.1** at 0.75x | 2 | **81** | 48, **2,933, 93** | 20 to 32 |
| [`dead-pair`](plots/dead-pair.svg) | 0.25x | 1.6 | 2.8, **4.2** | 3 | 971 | 2,089, 2,458 | 34 to 40 |

The target for reads is 50 ms when one node is lost, and the one for copies is 120 s. **No run held all service levels again within 5 s.** In the good runs reads were fresh again after 2 to 7 s, apart from single seconds later. Update p99 stayed over 20 ms through much of the repair.
In the runs at 0.5x, Tidetable took 98% of the events, and the two older versions fell a minute behind.
At 0.25x and 0.5x seven nodes were near that limit, or over it, before the fault. Updates of partitions whose copies were all elsewhere are not timed apart.
When two nodes die, some partitions lose their standby too, and are loaded from disk while their reads wait. The plot is of the run at 0.75x.

![A dead node](plots/dead-node.svg)

The followers have the rows in memory, so little of that time is loading. A first failure runs branches that have never run, and the JVMs then compile again on cores that are already busy.
[The journal](where-a-failover-waits.md) says where the time goes, and [an earlier entry](failover-in-one-step.md) has runs at higher loads.

[A fleet](fleet-of-0.5.md) has deaths among 90 machines.

### A node with 8 GB

One machine with eight processors owned all 16 partitions (`--partitions 16`, `--weight 1000`), with 8.4 GB of rows. Its followers were 16 machines with two processors and a `memory-limit` of 5 GiB.
It was killed under 50,000 events a second, after eight to ten minutes of them with no checkpoint. The two clusters ran once, at the same time and on the same followers, on an earlier build. No answer was wrong.

| | [with standbys](plots/wide-node.svg) | [without](plots/wide-node-cold.svg) |
| --- | --- | --- |
| longest time without a new epoch | **3.1 s** (target: 1.5) | 16.5 s |
| all keys are served | throughout | after **16 s** (target: 5) |
| read p99 in the first seconds | **144 ms** (target: 50) | **8,088 reads and 2,952 updates timed out** |
| lag is first under two intervals again | 5 s | **30 s** (target: 10) |

The followers took 4 to 15 s to load their half gigabyte. In both runs **all input later stood still for over 20 s** during the repair, probably because followers reached their memory limit. Checkpoints now hurry while memory is short, but this case has not been run again at its full size.

A smaller run on one machine had four followers, each with the same half gigabyte to take. Epochs resumed 0.2 s after the node's removal with standbys. Without standbys, and with followers that had to move their own rows [to disk](../docs/cold-rows.md), it took 5.0 s.
[The journal](cold-rows.md#a-wide-node-dies) has the command.

### A power cut of all

Seven machines with two processors, 256 partitions and 110,000 rows lost power three times under a fiftieth of Tidewater, on an earlier build. They committed again **14, 17 and 19 s** after the last process was started (target: 12).
Of the 17 s, 5 went to starting the processes, 4 to founding the control group and electing, 1 to joining, and 7 to loading in cold code. No answer was wrong, but requests timed out meanwhile.
In [the outside check](../docs/contributing/outside-check.md), with more on each machine, commits stop for 25 to 70 s.

### Checkpoints follow what changed

With `--checkpoint-age 5s`, a million new rows made 162 MB of checkpoints. Changing 10,000 of them then made 1.6 MB, and changing 100,000 made 16 MB.

## A slow node

A node that keeps pausing, or whose tasks are late, is [fenced](../docs/runbook.md#fenced-nodes) after four late seconds.

The targets are reads that hold p99 throughout, and updates that hold it again within 10 s. **Both scenarios miss them.** `slow-node` was run at 0.05x on eight processors that it shared with the load.

| | [`stuttering-node`](plots/stuttering-node.svg) | [`slow-node`](plots/slow-node.svg) |
| --- | --- | --- |
| fenced after | 3.6 s | 4.4 s |
| longest time without a new epoch | 1.3 s | 2.1 s |
| read p99 of a second: usual before the fault, and the worst | 7, **249** ms | 11, **73** ms |

A second `stuttering-node`, at 0.75x on a host too crowded for that load, was fenced after 4.3 s and stopped epochs for 2.6 s.

## A crawling or full disk

A node whose disk crawls is fenced. One whose disk is full restarts once, and is fenced until it has room.
In the simulator no epoch is aborted after that for as long as the fault lasts. It has not been timed on real disks.

## Reads beside background work

This section and the next were measured before there were standbys, with 11 million rows. A and C are two runs, and the host was a third slower in C.

| `busy`: read p99 of the worst second (target: 10 ms) | A | C |
| --- | --- | --- |
| an export of 1.75 GB, in 3.4 and 8.1 s | 6.4 ms | **stale** in seven seconds, with a lag of up to 1.4 s |
| 100,000 new rows a second | 6.1 ms | **stale** in one second |
| three times the events | 6.3 ms | under 10 ms |
| update p99 of the whole run (limit: 20 ms) | **24 ms** | **28 ms** |

In C the lag began a second before the export did, so the other cluster probably had a share in it. The plot of A also has read latency by the tenth of the interval.

![Background work](plots/busy.svg)

## Three times the requests

With `--seconds 45 --burst-at 10`. Epochs stayed on time, and no read was stale.

| | `request-burst`, C | `flood`, A | [`flood`, C](plots/flood.svg) |
| --- | --- | --- | --- |
| event to readable, p99.9 | 647 ms | 610 ms | 684 ms |
| read p99 | 6.9 ms | 6.8 ms | 8.3 ms |
| the same, by tenth of the interval | 6.7 to 7.7 ms | | 7.0 to **11.6 ms** |
| update p99 | 14.7 ms | 11.8 ms | **22.8 ms** |

## Adding, draining and restarting nodes

A node that gets SIGTERM turns its producers away, leaves its replica sets a few at a time, hands over the lead, and is removed between two epochs.
In the simulator a restart of each node in turn aborts no epoch, and makes no read stale.

On real processes, starting from five nodes, **both scenarios miss their target**: no stale read, and a read p99 under 10 ms. A stale read counts as 10 s here.

| | [`resize`](plots/resize.svg), 0.5x | `rolling-restart`, 0.25x |
| --- | --- | --- |
| `--seconds` | 80 | 110, which covered two restarts |
| steps | even 77 s after two were added; drained and retired in 36 s | 40 to 73 s a node |
| reads marked stale | **44%** | **4.2%** |
| update p99 (limit: 20 ms) | **234 ms** | **62 ms** |

The host was crowded in both, and a new node's cold JVM shares the eight cores. Reads turn stale on and off while partitions move. The rolling restart was cut short before its answers had been checked.

## Pauses, overload and bulk work

    taskset -c 8-15 bin/tidetable scenario pauses --server-cores 0-7 --seconds 40

**All three scenarios miss their targets.** No read was old and unmarked.

In `pauses`, **6.8% of the reads were stale** (target: under 1%): 22% while the controller was the one that paused, and 0 to 7% for the others. Epochs took 233 ms, and a pause of 300 ms fits only beside one of under 175.
With an eighth of the rows, 0.1 to 0.6% were stale, and none with [`commits-per-interval = 2`](committing-twice.md).

| `bulk`, beside 0.5x | rate | stale reads (target: none) | read, update p99 |
| --- | --- | --- | --- |
| ingest | 105,000 events/s | **1.1%** | **stale, 59 ms** |
| import | 33 MB/s | 0 | 8.6, 19.8 ms |
| scans | 91 MB/s | **23%** | **stale, 31 ms** |

A scan keeps the old version of every row that changes, which lengthens epochs. These figures predate the rule for [background work](../docs/contributing/protocol.md#background-work). [The journal](background-work.md#measurements) has newer ones, from `bench/beside`.

In `overload`, 30 million events a second are offered for two minutes, beside the requests of 0.25x.

| `overload`, by ten seconds | |
| --- | --- |
| events a second (target: 90% of the best) | **1.9 million** in the first ten, and then **2.7** to 4.3 million |
| the least and the most that a stream got, of the mean | 0.41 to 1.45 |
| read p99, stale reads counted as served (target: 10 ms) | **19.5 ms** |
| nodes removed or fenced | none |
| the largest node's memory | 5.1 GB |

With `--memory-limit 1536MiB` and an eighth of the rows, a minute of it took the largest node to 1,464 MiB.

## Hot keys

[Benchmarks](earlier-benchmarks.md) has the viral and bot loads. Combining cannot be turned off, so the viral load has no run without its defence.
