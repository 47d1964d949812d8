# Lineage by group

## The problem

A trial with 260 partitions in place of 4,096 had saved 0.5 cores and 50 ms of each epoch. We traced an epoch's steps and each task of the protocol thread, to see where a partition costs anything.

| for each partition and epoch, at 0.5x on `ca78b05b` | millicores, five nodes |
| --- | --- |
| the protocol thread makes, routes, indexes and hands over lineage | 98 |
| heartbeats, the memory account and the checkpointer walk all replicas, ten times a second | 54 |
| one worker encodes all lineage after the last round | 31, and 19 ms of the epoch |
| a partition's upkeep in the engine, at its owner and its standby | about 90 |
| opening and committing | about 20 |

The floor for all of this is one cache miss for each partition, copy and epoch, which is 7 millicores.

**How far to trust the figures.** The machine's other half was overloaded by builds throughout, and the same code varied by half between runs. Millicores are from one profile of 10 s each.
Only the comparisons marked *in turn* took turns within one process or cluster.

## Options

| option | verdict |
| --- | --- |
| One chunk on disk for each group and epoch | Not built. A checkpoint, a move, a purge and a damaged byte each concern one partition. All would have had to cut shared chunks, or checkpoints would have had to go by group. The gain is the index's 14 millicores. |
| One log of old versions for each group | Not built. A standby's fold, in turn: 312 ns an event as it is, and 301 with every copy written to one cached place. No layout can beat that. |
| One array for a batch's bytes | Not built. By the profile it would save 50 millicores of cache misses at the start of each section, and add two copies, which take 43 at 2x. |
| **Chunks stay as they are, and travel in a `ChunkBatch` for each group** | Chosen. The worker that ends a partition writes its chunk. The protocol thread reads a flat directory of ids and sizes. |

## Each change's gain

| change | before | after |
| --- | --- | --- |
| Workers write lineage as they go: from the end of the last round to the last sync | 32 ms at 0.5x | 18 at 0.5x, and 12 at 0.75x on a later build |
| The protocol thread's handling of lineage, with batches and the index's changes | 98 millicores | 74 to 108, which is **no clear gain** |
| One survey of the replicas for each decision | 54 millicores | 17 to 30 |
| The chunk index keeps its room after a checkpoint, and holds no references | 30 millicores, at one epoch a second | 45 at two: the time had been cache misses, not copies |
| The index's misses overlap in tight loops | 45 millicores | 14, though the heap went to huge pages in between |
| What outlives one young collection is promoted | 0.7 to 1.2 s a collection | 0.14 to 0.34 s, with the same doubt |
| The disk's buffers are on huge pages, in turn, for 1 MiB and a sync | 491 µs of processor time, 1.86 ms | 382 µs, 1.46 ms |
| Reading the process's memory without a stream | 15 millicores | 6 |
| Sweep rules in a list; tight loops when an epoch opens | 16 and 9 millicores | 13 to 21 and 10: **none shown** |

These four were not measured by themselves: joining a round's blocks on a worker, shorter tasks for standbys, confirming a commit before the rest of its task, and sending a hot partition's lineage after its round's blocks.

**The aim of no protocol task over 1 ms is missed.** At 3 million events a second, a commit's task takes 4.2 ms, an opening 1.6 and a beat 1.1, as medians that include preemptions.
Each still walks the node's 820 owned partitions, or its 820 standbys, at several cache misses each. Flat arrays for the replicas' heads and debts would end that.

## Early lineage stays

An earlier trial at 1x had found no gain in sending the first round's input ahead. Here three ways took turns, epoch by epoch, at 3 million events a second. Medians of 50 epochs each, in ms:

| lineage leaves | first round | last round to last sync | tick to commit |
| --- | --- | --- | --- |
| **with each 2 MiB, and after each round** | 187 | 10 | **302** |
| after each round | 184 | 11 | 334 |
| only in the last round | 155 | 59 | 372 |

In that run's last 30 s the three waits were 56, 105 and 202 ms. The shared disk then took only about 310 MB/s, beside builds and the loads of standbys. An epoch at 2x writes 105 MB of lineage,
so **on one shared disk, the disk may bind before the cores do.** Steps of 1 MiB took 236 µs and 1.24 ms for each MiB. They were left out, because [the journal waits behind them](speed.md).

## Checkpoints and compaction

While checkpoints ran, their disk thread took 74 millicores and the workers that cut them only 24. A part was 180 to 450 KB, and each cost three syncs and a dozen wake-ups.
Small parts were made for [a fleet with slow links](fleet.md), where a node sends little else. So a part is now no smaller than the node's lineage of one epoch, up to 1 MiB. The gain was not measured by itself; by arithmetic it is 0.13 cores at 2x.

Checkpoints give way while epochs are late. No file of lineage then lost a chunk, so every file seemed to have stopped emptying, and compaction began at 1.75 times the live bytes.
A profile of a late cluster showed 0.1 cores of it, on the thread that epochs wait for. A pause of all files now changes no file's standing (`LargeFilesTest`).

We suspected that the replay debt was counted three times too high, and so caused needless checkpoints. It was counted at 235 ns an event, and a replay of 80 epochs took 180. It stays.

## Standbys: what did not work

One thread folded partitions in turn, in ns an event. Each row has its own base.

| idea | base | with it |
| --- | --- | --- |
| Load a page of the version log when it is opened | 312 | 318 |
| Fill it by `memset`, so that it need not be fetched | 312 | 308 |
| Keep no old versions at all, which would need folding after the commit | 312 | 257 |
| Copy a row in a plain loop of 16 bytes | 264 | 247 |
| The same by 64 bytes, which reads one line past the row | 264 | 328 |

Folding several epochs of a partition together would reuse its rows in the cache. Such a standby is not level, so that was not tried.
Running the first round before the tick gains nothing either: updates go first in an epoch, so they would wait as much longer as events wait less.

## Adding nodes

`scenario resize` at 0.5x made 46% of reads stale, with 2.5 of eight cores idle. Loads, reads and checkpoints took about 0.4 cores, so copying was not the cause.
By the code, seven nodes claim seven cores for their requests, which left each node's workers two cores, shared with its compiler. With so few unclaimed cores, workers now run anywhere.
That cause is a guess. One later run did not confirm the change: its epochs took 2 to 6 s before any node was added, for a reason that was not found, and about a second afterwards.

## Lineage for bounded steps

Lineage used to have one section for each round, known by its place. Its last part now lists the round of each section, and a round's input is its sections joined.
A step can therefore send what a partition has folded so far as one more part, cut at any byte, and free it. Chains, standbys, the index and purges already take any number of parts.
Steps must keep the order that a replay has: the updates, then each round whole, with what does not fit spilled. Then they need no new format.
What is left is code: the engine hands over input before its round ends, and a replay folds the sections one by one in place of joining them.

## Wrong guesses

- That the heap's small pages cost nothing, since earlier trials had said so. [They did](heap-pages.md).
- That a cluster on two busy cores would show the fixed costs. Its compilers never finished.
