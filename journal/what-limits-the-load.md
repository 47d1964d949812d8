# What limits the load on eight cores

## The problem

Runs at 1.5x on crowded hosts had [many stale reads](earlier-benchmarks.md#15x-on-a-crowded-host), and a regression since `1c6006eb` was not ruled out. The target is 2x.
We wanted to know whether some recent layer costs more than it gains, and what stands between a warm cluster and 2x.

**We found no regression, and removed nothing.** These runs had no control on the older build. A warm cluster keeps up with 2x, but its epochs then have too little slack for a slow disk or a collection.

## Method

The build was `910fe9ae`, on a virtual AMD EPYC Turin whose other cores and whose disk had other work. Each row is one run. Only the first run checked its answers.
The others recorded each step of each epoch, each task's processor time, and each collection. The second and the fourth changed a setting every 4 s, as described below.

| load | warm-up, measured seconds | cores | an epoch, median ms | stale reads |
| --- | --- | --- | --- | --- |
| bot, 1.5x | 60, 45 | 5.3 | 226 from the tick | none |
| standard, 1.75x | 40, 84; the compilers had other cores for the warm-up | 5.4 to 6.8 | 259 from the opening | none, but a sync of 530 ms made the next two seconds partly stale |
| standard, 2x | 60, 80 | 5.9 to 7.1 | 324 from the opening | in 14 of the 80 seconds |
| bot, 2x | 44, 84 | 5.6 to 7.7 | 589 from the opening, while behind | all for 61 s; then a burst; none in the last 13 s |

## The suspects

| suspect | finding |
| --- | --- |
| `WorkerMover` | It takes 0.06 to 0.11 cores, and pays: see the next table. |
| The relief crew comes too readily | It worked while the compilers starved the workers, and around one sync of 2 s. It took under 0.07 cores, the least that was listed, through 30 s of a warm backlog, and when the events doubled for 5 s. |
| More wake-ups | 30,600 a second at 1.5x, which is within the older build's range. The higher counts were on crowded hosts. |
| Quicker epochs after pauses | The cluster made 2.0 epochs a second. |
| Checkpoints that no longer wait | Not switched off in turn. The workers spent 0.03 cores on checkpoints at 1.5x. Checkpoints ran through all measured seconds at 1.75x, in which no read was stale. |

The run at 1.75x changed its setting every 4 s. Each row has about 54 epochs.

| setting | mean ms to the end of the last round | to the commit | median of the seconds' update p99s |
| --- | --- | --- | --- |
| **as it is** | 225 | 261 | 14.9 |
| no mover | 244 | 272 | 16.9 |
| standbys' and read tasks offer their core to other nodes' rounds every 0.4 ms | 220 | 258 | 22.8 |

## The roofline

Reads turn stale 975 ms after the last committed tick, and ticks are 500 ms apart. So every epoch must commit within 475 ms of its tick. The limit on read p99.9 allows 180 ms of stale reads in a run of 180 s, which is one or two late epochs of 360.

At 2x the parts of a usual epoch are:

| part | ms |
| --- | --- |
| from the tick to the opening | 14 |
| the first round, on the slowest node | 199 |
| the second round | 51 |
| the last lineage reaches three disks | 7 on a quick disk; the median was 55 |
| the commit | 20 |

The rounds are bound by processor time. They take 735 ms of the workers' time, and links and lineage files take about 200 ms more. Requests keep 2.8 cores busy, and the collector, the compilers and the mover 0.4.
That leaves 4.8 cores, so **the rounds cannot end in under 195 ms, and they took 250.** Perfect scheduling would gain a fifth of the rounds. Anything more must come from less work.

| cores at 2x | |
| --- | --- |
| workers: owners 1.5, standbys 0.85, read tasks 0.2 | 2.55 |
| client loops, of which about 1.2 are the kernel's TCP | 1.8 |
| protocol and journal threads | 1.0 |
| links, lineage and checkpoint files | 0.5 |
| collector, compilers, mover and control log | 0.55 |

The workers' profile is flat. Its largest entry is the wait for rows to come from memory, at an eighth. At 3x the workers alone would need about 3.7 cores, and all threads together about eight, so 3x is out of this design's reach on eight such cores.

## Why 2x is missed

Of the 160 measured epochs of the standard run at 2x, nine took over 461 ms from their opening, and so were late.

| cause | late epochs | evidence |
| --- | --- | --- |
| **The disk** | 8 | The last lineage took 175 to 372 ms to be synced. The rounds had ended after 225 to 360 ms. |
| Two nodes' major collections at once | 1 | The rounds ended after 398 ms. |

A major collection takes about 600 ms, and each node has one every 40 s or so. The 18 epochs that met one took 263 to 515 ms, with a median of 390 against 324 for all. So collections would be the next limit on a quick disk.
The same work also took from 5.9 to 7.1 cores within one run, as the host's speed changed.

Five nodes share one device. At 1.75x they wrote 154 MB/s of lineage, 76 of checkpoints and 29 of journal. Other programs wrote to that device during the runs at 2x, so those runs do not show what a disk of the cluster's own would do.

**The warm-up is a cause of its own.** The five optimising compilers took 55 s of processor time in the standard run's first 32 s, and 90 s in the bot run's first 57.
The bot run reached its full rate with the job half compiled, and needed until about 105 s after its start to work off the backlog. So give a cluster near its limit `--warmup 120`.

## What was tried or weighed

| idea | result |
| --- | --- |
| A constant handle for `sched_getcpu` | Kept. The generic call took 0.025 cores in the profile at 2x. The gain was not timed, since it is far below the noise. |
| Packing the request ids in checkpoints | Not built. By arithmetic they are 18% of a checkpoint, and packing would save 3% of the disk's bytes. |
| A larger `replay-debt` | Not tried. It would save up to an eighth of the bytes, and double the replay after a restart of all nodes. |
| No proactive collections | Not tried. Most major collections at 2x had other causes, and an idle node needs proactive ones to free native buffers. |
| A wrong guess: this kernel's BBR paces the links | A round began 1 to 3 ms after the slowest node had ended the one before. In ten samples of 930 sockets, one socket had unsent bytes, once. |

## Why a first long scan makes reads stale

At 1x, a cluster's first backup made epochs take 500 to 1,200 ms for 5 to 9 s, in each of three runs. The first 14 s of a second backup, in one of those runs, made no epoch late.
A node's rounds took 350 to 450 ms of processor time in place of 100. A profile of those 10 s shows three causes:

| cause | cores |
| --- | --- |
| The compilers work on code that has never run. The job's folds stay compiled. | 1.0 |
| The rounds move the pinned versions out of the version log, and relink the others | 0.47 |
| The first touch of the memory that holds those versions | 0.38 at least: the sampler undercounts long page faults |

[The earlier suspects](backups-by-the-nodes.md#stale-reads), compressing and uploading, were not among the profile's large entries. The next thing to try is to move pinned versions between epochs, as background work.

It seems to be the first long scan that pays, whatever its kind. A later run, of `c2bc68c2`, began with a ranked query, 70 s into the load. That query made 13% of reads stale, and timed out after 10 s, since late epochs leave a scan little time.
The queries, the export and the first backup that followed made no read stale. [Earlier runs](background-work.md#measurements), whose first query took under 2 s, had given the compilers other cores for their warm-up.

## The workers against the bare kernel

At 1x, the workers of `c2bc68c2` took 805 to 885 ns an event, in three windows of 10 s of one run. That includes standbys, updates and checkpoints. The bare kernel of the job took 290 ns on the same cores just before, so the ratio is 2.8 to 3.1, against a target of 3.5.
The host was crowded, which may flatter the ratio: the kernel has taken 192 ns on a quiet host.
