# Where the time goes on eight cores

Five nodes share eight cores of a virtual AMD EPYC Milan and one disk. The load has eight other cores. [The trace](../experiments/eight-cores) checks no answers, and each figure is from one run. [The fleet's table](where-the-time-goes.md) is the same for separate machines.

## The limit

At 2x, a second brings 4 million events, 400,000 reads and 100,000 updates.

| work | least cores | how it was counted | measured |
| --- | --- | --- | --- |
| owners | 1.3 | A bare kernel of the job took 298 to 350 ns an event on this machine. | 2.1, and 0.3 for routing |
| standbys | 0.7 | That kernel's probe and fold, 170 ns | 0.9 |
| client loops | 0.9 | 77,000 packets sent at 10 µs, and 0.3 µs a request | 1.9 |
| protocol and journal | 0.3 | [The roofline](roofline.md) | 1.25 |
| links, lineage and checkpoints | 0.3 | The same | 0.7 |
| collector, compilers, mover and control log | 0 | | 0.55 |
| **all** | **3.5** | | **7.7** |

So the cluster is at 2.2 times the limit. An epoch of a million events would take 190 ms at the measured cost: its routing and rounds take 0.6 s of the 3.7 cores that other threads leave, and its sync and commit 30 ms. At the limit it would take 50 ms and the same 30. It took 300.

## An epoch

These are medians, in ms from the tick, of a run at 2x that had fallen behind. Its epochs had 2.5 million events. With five nodes, the last is also the ninth decile.

| phase ends | first node | median | last |
| --- | --- | --- | --- |
| routing, and the opening | | 75 | |
| the first round | 334 | 413 | 486 |
| the second round | 522 | 548 | 582 |
| lineage is on three disks | 549 | 592 | 607 |
| the commit | | 621 | |

| the median node's 621 ms | ms | its workers |
| --- | --- | --- |
| routing | 75 | They ran for 27% of a task's time, and waited for a core for the rest. |
| rounds | 397 | They ran for 36%. |
| waiting for the slowest node's round | 110 | They folded standbys. |
| blocks on their way | 3 | |
| the last lineage, on its way and on disk | 22 | |
| the commit | 14 | |

The cores were idle for 2.5% of the time. **So the nodes mostly wait for a core, and the last node is last because its workers got less time.** All nodes have the same work, and sending and the disk hide behind the rounds.
A further epoch a second costs about 0.26 cores: at 1.9x, ticks 350 ms apart saved 0.2 cores of the workers and 0.09 of the protocol threads. So epochs lengthen quickly as spare time goes. At 1.9x they took 180 to 240 ms, and at 2x 300.

## An update

These are means in ms at 1.9x, with epochs on time. The slowest are those between the 99th and the 99.9th percentile.

| step | all | slowest |
| --- | --- | --- |
| held in the client | 2.0 | 2.4 |
| in the node's socket | 0.8 | 1.3 |
| until the commit group | 3.1 | 3.4 |
| **until three nodes have synced** | 2.7 | **18.8** |
| until the client loop sends | 0.3 | 0.8 |
| back in the client | 0.4 | 0.8 |

The longest wait of the slowest was a sync for 77%, a task of some protocol thread for 9%, a pause of a JVM for 3%, a client loop for 3% and the client for 2%. [The slow syncs came in spells](checkpoints-that-give-way.md).
A protocol thread spent 0.6 to 0.8 s in a run queue for each second on a core. It shares that core with its node's client loop.

An earlier guess was that syncs are slow until lineage files are reused. In quick seconds a write that grows its file took 0.3 ms against 0.2, and the journal's sync p99 was 1.8 to 2.1 ms whether all or half of the bulk writes grew their files.

## A state that kept itself up

Five of the first six runs at 2x had epochs of 610 to 830 ms and an update p99 of 51 to 60 ms. One of those had its data in memory, so the disk was not the cause. In three that were traced, the longest wait of 91 to 99% of the slowest updates was one task of a protocol thread.
[Standbys that were behind](bugs/late-standbys-slowed-the-protocol-thread.md) made those tasks long. Afterwards a run with epochs of 520 ms had an update p99 of 24 ms in its unchanged turns, and its protocol threads took 1.08 cores.

An earlier comparison had shown that state without its cause. Some of its runs had a crowded host.

| in turn, 60 s at 2x | seconds with stale reads | update p99, ms |
| --- | --- | --- |
| `3aef5081` | 49, 0, 60 | 48, 21, 62 |
| `cfb39775` | 60, 60, 49 | 128, 412, 28 |

## Tying workers to cores, which was taken out again

Five of the eight cores serve requests, and each of those has a third of its time left. Linux crowded the ten workers on the other three cores, and [the mover](stranded-workers.md) spent 0.10 to 0.14 cores on spreading them again.
A trial tied one worker of each node to the node's own core, and the other to the three unclaimed cores. The mover then looked every 12 ms. The two ways took turns in one cluster.

| load | median epoch in ms, not tied | tied | idle cores, not tied | tied |
| --- | --- | --- | --- | --- |
| standard, 1.9x | 260, 234 | 213 | 0.28, 0.34 | 0.36 |
| standard, 1.9x, crowded host | 581, 500 | 537, 307 | 0.45, 0.49 | 0.39, 0.55 |
| viral, 2x, crowded host | 1,363 | 1,056 | 0.48 | 0.12 |
| bot, 2x, crowded host | 997 | 791 | 0.32 | 0.19 |

Two figures in a cell are two variants that turned out to be the same, so they show the noise. The first two rows had no mover when tied. Update p99 was higher when tied in three of the four runs, by up to two times. Each of those had a slow disk or stolen cores in its turns, so we cannot say whether tying is a cause.
Then [the full runs](figures-before-0.9.md#twice-the-load) had single seconds with an update p99 of 100 to 200 ms, and one stall of 2 s. Those runs had no trace.
Our guess is that a pause of the JVM waits for the worker on the unclaimed cores, which can no longer move to its node's own core when that falls idle. The longest pause was 279 ms in the bot's run above, against 27 in quiet runs before tying.
So tying is only [a patch](../experiments/eight-cores). Nothing has shown that taking it out ends those stalls.

## Also tried

Each variant had 12 s in one cluster at 1.9x. A difference under 0.1 cores is noise.

| variant | cores saved | cost | so |
| --- | --- | --- | --- |
| commit groups of 8 ms | 0.08 of the protocol threads | 1.2 ms on an update's median | Not taken: updates have the least room. |
| updates held for 5 ms | 0.07 of the client loops | 0.9 ms on the same | The same |
| reads held for 6 ms | 0.07 | read p99 8.5 ms, from 7.8 | Not taken |
| a client loop's turns 1.5 ms apart | 0.1, and perhaps 0.1 of the workers | 0.5 ms on both | The best of these. It could apply only while the cores are full. |
| Reno in place of BBR, in a run of its own | none | | |

## What stands in the way

**2x is missed on all three loads, because the cores are full.** The full runs took 7.7 to 7.8 cores, and their epochs 380 to 400 ms where reads turn stale at about 490. So any disturbance starts a backlog, which then takes tens of seconds to work off.
The profile is flat. Outside the kernel's sends, which take 0.75 cores of the client loops, its largest entry is the workers' fetching of rows, at about 0.35. Holding 2x on this processor needs about one core less, and 2.5x about two.

The host is the second limit. In six of fifteen runs of the trace and two of the seven checked runs it withheld the cores for 20 to 660 s in sum, and nothing held then. Read the stolen time before you believe a run.

What to do next, in this order:

1. Trace full runs of 180 s on a quiet machine, and find the stall of 2 s. Compare the JVM's pauses with and without tied workers. A second worker that may also use its node's own core may keep the gain without the pauses.
2. Time the new pace of checkpoints by itself, with the switch `give`. Only stopping them altogether was timed, since both runs that were meant for it had a crowded host.
3. Lengthen a client loop's turns while the cores are full, for 0.1 to 0.2 cores.
4. Keep the links' large buffers. Netty frees and maps its chunks in each epoch, and the page faults take 0.05 cores.
5. Cut the 0.26 cores that each epoch a second costs. That needs a group of partitions to share its rows' bookkeeping and its lineage, which is a new format. [An earlier bound](roofline.md#bounds) put the engine's part lower.
