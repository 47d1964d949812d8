# The slowest hundredth at 1.5x to 2x

## The problem

After [the last work on updates](slow-updates.md), runs at 1.5x still had an update p99 of 21 to 45 ms, for a limit of 20. Warm runs at 2x had 24 to 28 ms, and a read p99 of 11 to 14, for a limit of 10.
The suspects were the commit groups, syncs behind checkpoints, the relief crew, the collector and the generator.

## Method

[The traced build](../experiments/update-trace) of `910fe9ae` timed twelve steps of every sixteenth update, from when it was due. Five nodes shared eight cores of a virtual machine, whose other cores ran builds and tests.
Five runs of three minutes gave data: two at 1.75x, two at 2x and one at 1.5x. The first had 10 million viewers, and the others 2 million. **No answers were checked, and a stale read counted with its real time.**
A sixth run, at 1.75x, had not caught up 70 s after a cold start, when the script that drove it failed.

## Where the time goes

Each row is the mean, in ms, of the updates between the 98th and the 99.7th percentile, at 1.75x. The first row has the slowest 1.5%. All rows are from one run, within a minute.

| period | update p99 | generator and client | until the commit group | to the last follower | journal: queue and sync | back to the client's socket |
| --- | --- | --- | --- | --- | --- | --- |
| 11 s with little stolen time and a quick disk | 14.7 | 4.1 | 5.8 | 1.3 | 2.9 | 2.2 |
| 20 s with 0.1 cores stolen | 21.8 | 4.3 | 6.9 | 4.5 | 3.1 | 3.4 |
| 20 s with 3 s of a slow disk | 49.6 | 3.3 | 5.0 | 0.6 | **38.5** | 1.3 |

So the product's own waits leave 5 ms of room. Read p99 was 8.4 ms in the first period. Two things outside the nodes use up that room.

**A virtual core stops.** Samples of the clock interrupt showed one of the eight cores without any interrupt for 12 to 48 ms, nearly every 1.05 s. The gap came at any instruction of any thread, the idle loop included.
`/proc/stat` counted only 0.01 to 0.02 cores as stolen then, which had passed for a quiet host. Five of the eight cores serve a node's requests, and three updates in five need any given node. So such stops alone slow about one update in a hundred.

**The disk turns slow.** For seconds or a minute, the whole device stopped for about 5 ms at a time. A sync's ninth decile went from 1.3 ms to between 5 and 9, at the same 250 MB/s, and was worst while lineage was written.
That happened in three of the five runs. In a trace of the device, it began when other programs added 400 MB/s. But it also came with few other writes, and one run at 2x wrote for 150 s without it. The cause is not known.

Pauses of the collector were 2 to 15 ms a node in 22 s, in sum. Warm request threads waited behind a worker for about 20 ms in 15 s, counting waits of over 1.5 ms, and not behind the relief crew.
Of the slowest updates in the quiet period, 40% began in the 8% of the time around a commit.

## What changed

A slow read had usually met a client loop that was 2 ms late, and was then held for a whole gathering period all the same. The delay of a late step now counts as time held.
By arithmetic that gives such a read up to 2 ms. Packets rose by about 1%. The gain in p99 was below the noise of these runs, so it is not measured.

## What lost

One cluster switched its settings every second or so. The first five rows are from 1.5x, with 5 s of each setting.

| setting | packets a second | client loops, cores | update: median, ninth decile | read: median, ninth decile |
| --- | --- | --- | --- | --- |
| **as it is** | 211,000 | 1.80 | 7.4, 10.6 | 4.2, 6.2 |
| updates held for 2 steps, not 1 | 186,000 | 1.79 | 8.0, 11.3 | 4.2, 6.2 |
| for 3 steps | 174,000 | 1.72 | 8.4, 11.8 | 4.2, 6.2 |
| reads held for 6 steps, not 5 | 194,000 | 1.71 | 7.2, 10.2 | 4.6, 7.1 |
| a turn every 1.5 ms, not 1 | 207,000 | 1.75 | 8.2, 11.5 | 4.6, 6.8 |

Each buys under a tenth of a core with about a millisecond, and the limits have few milliseconds to spare. The others were tried at 2x:

| option | so |
| --- | --- |
| A bulk write waits up to 1 ms, or 8, for the journal's sync | A sync's ninth decile fell by 0 to 0.2 ms. It was meant for the slow disk, which did not come in that run. **It is worth another trial on a disk with a limit on its rate.** |
| Bulk writes of 64 KiB, not 256, or a bulk sync every 8 MiB, not 1 | No gain, on the same quick disk. |
| Reads held for 4 steps | 0.5 ms less for 0.2 to 0.3 cores. |
| Commit groups of 4 ms | 1 ms less for about 0.3 cores. |
| The journal's snapshot 60 ms after the commit; a protocol thread that yields between slices | The slow disk hid any gain. |
| Each of the generator's loops on a core of its own | The p99 of its delay was 1.7 ms, against 1.8 to 3.9. Linux had put two loops on one core while others idled. That is the benchmark's delay and not the product's, and the benchmark was left as it is. |

## Wrong guesses

- That other programs' writes were the whole cause of the slow disk, and then that a run brings it on by itself after 20 to 30 GB. Each guess fitted two runs, and the next run refuted it.
- That a node which was silent for 30 ms was in a long task or a lock. The task was whichever had been running when the core stopped.
