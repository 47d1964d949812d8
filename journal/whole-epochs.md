# Every committed epoch is whole

## The problem

Work that no epoch could hold was applied "in pieces": a run of partial epochs, which committed but could not be read. Everything that counted epochs or trusted batch time needed a patch for them, and 15 pages in [bugs](bugs) have that cause.
Three more were open. A partition that was repaired during a run could not be read. Adds were refused. And one huge expiry aborted an epoch in each pass of the sweeper, for good.
The search for one update or timer that makes too much also ended at a partition, and gave up all that the partition ran in that epoch.

## The design

Five things grow with the work: a sender's outbox, the changes that a task has noted, a receiver's blocks, one partition's sorted input, and lineage. Each is now handled a part at a time, and the rest waits in one temporary file of the epoch. [The architecture page](../docs/contributing/protocol.md#large-epochs) names the classes.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How does a worker wait for the network? | It never waits. It spills, and the receivers fetch after the round. | Pausing a task for credits saves one copy on disk. But every loop of a fold, of the timers and of the changes would have to be resumable, since the simulator has one thread. |
| Who paces a shuffle? | The receiver fetches. A sender pushes only its share of the receiver's memory. | Pushing with a window still lets 300 senders fill one hot key's owner. That was the gap which [the first fix](bugs/engine-shuffle-outgrows-memory.md) left. |
| When does a worker start to spill? | When the whole node's round has used 7/8 of its memory. | A fixed size for each worker would flush the combiners of ordinary epochs. |
| Where is a large batch read? | Inside its epoch, by one owner. | Routed ahead of the tick, its spill would outlive epochs, and a trial's muted blocks could be admitted to a real epoch. |
| How is the origin at fault found? | By trial epochs on halves of a list of origins, each named by a hash of its content. | A credit in each record costs every event. Lowering the limit for one function call blames a wide innocent call before a deep guilty chain. |
| Direct or buffered reads? | Buffered. A part of 4 MiB has runs of about 1 KB for each of 4,096 partitions. | At 0.07 ms a direct read, a gigabyte would take 70 s. That is arithmetic, and was not built. |

None of the other ways was built. An ordinary epoch gains a test of one flag and one of a null for each record, and makes no file.

## Figures

One post to `FanOutJob`, on five nodes that shared two cores and one disk, with `memory-limit` 2 GiB and 1,024 partitions. The builds took turns, three times, and the host was busy. One reader's trail was compared in the first turn, and was the same.

| the batch makes | build | seconds to its answer | peak memory of the fullest node, MB |
| --- | --- | --- | --- |
| 800 MB, for 1,000 keys | pieces (1c6006eb) | 27, 24, 28 | 1,359, 1,283, 1,233 |
| | one epoch (2589382e) | 19, 15, 20 | 1,325, 1,333, 1,286 |
| 600 MB, for one key | pieces | 38, 24, 31 | 1,830, 1,877, 1,934 |
| | one epoch, after 8 aborted ones | 28, 25, 21 | 1,412, 1,458, 1,325 |

The later build has other changes too, so the gain in time is not this design's alone.

- One post that would make 8 GB of rows, on nodes of 1.5 GiB, was aborted with no node above 900 MB. The first post of another stream waited 7 s, and the later ones 0.1 to 0.4 s.
- One update whose change would make 10^10 records was a dead letter after 8 aborted epochs and about 25 s. Three updates beside it took effect.
- **An ordinary epoch,** in [paired engines](../experiments/paired-engines), took 0.99 to 1.07 times as long with this change alone, with a median of 1.011 in nine runs. Two copies of the old build differed by up to 3%. It was not timed on a cluster.
- 600 simulator seeds, with rounds of under 2.4 KB in those that have faults, made 15,555 spill files and all passed.

## What went wrong

- **Sending changes on never spilled.** Each change took its size off the count as it added its record's, so the thread never reached its next report. A test of how far the buffers grow showed 631 MB for 100 MB of changes.
- **Standbys passed the memory limit.** With pieces, each standby folded a small epoch, and was dropped between two. One whole epoch can add any amount of rows, so a fold now looks at the memory between sections.
- **An aborted epoch's pages are not free at once.** Each new try would have counted from a higher base, and crept past the limit. So the base stays until a commit.
- **Repairs were not recorded during a long epoch,** since checkpoints ride with commits. They now get a record of their own once an epoch is overdue.
- **A small stream could miss its turn.** On the same node, the next large batch filled the routing room just before the tick. That showed in 5 of 20 seeds of a script. Such a stream now gets a second ordinary epoch.
- A batch that made the simulated nodes wait for memory in pieces now fits, so that test's batch is twice as large.

## What is left

- The product has more lines than before, and not 800 fewer, as was guessed. The spilling takes more than the pieces did, but nothing outside an epoch knows of it.
- Other input waits for a large epoch. Only epochs that overlap could change that.
- The rows that one epoch adds must fit in memory, since only committed rows can turn cold.
- Work over 256 MiB in a round is searched even if nothing in it is at fault. That keeps the limit for one origin exact, and costs about three runs of the work.
- A spill file is freed only when its epoch ends.
- `ClusterState.wholeEpoch()` and a few cases in loads, checkpoints and the update log remain, for a cluster that an earlier release stopped in pieces.
