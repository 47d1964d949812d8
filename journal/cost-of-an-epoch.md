# The fixed cost of an epoch

## The problem

[Each epoch a second cost 0.26 cores](where-the-time-goes-on-eight-cores.md), whatever it held, and a loaded cluster runs four. The plan was to let a group of partitions share its bookkeeping and its lineage, and so to win most of a core.

**That was not built, because the cost has no such root.** It is spread over some twenty steps, and none takes over 0.05 cores. Five small changes took out about 0.1 cores of the seven that twice Tidewater takes.

## Method

The machine was a virtual AMD EPYC Turin, whose other half was overloaded by builds.

- **The engine alone:** [two builds took turns in one JVM](../experiments/cost-of-an-epoch). Two copies of one build differ by up to 3%.
- **A cluster:** five nodes on eight cores, under async-profiler. There was time for only two profiles: `4ed97a610` under `standard` at 1.5x, and the changed build under `bot` at 2x. Both ran about four epochs a second, so their fixed costs can be compared, but no figure from them was repeated.

No whole-cluster run compares the old build with the new. A gain of 0.1 cores is far below the spread between such runs.

## What the cost is made of

**In the engine,** an eighth of the partitions took 0.89 and 0.91 of the time, at a million events an epoch. That is about 0.3 cores at 2x, and no grouping of partitions can gain more. These are the differences of the two profiles, in ns an event, of 807 with the profiler on:

| step | owner | standby |
| --- | --- | --- |
| freeing old versions, the sweepers and their rules | 14 | 6 |
| a few updates at a time, whose cache misses cannot overlap | 13 | 9 |
| entering the partition, and binding its tables | 10 | 3 |
| gathering runs of about ten records | 8 | |
| loading the index whole, less the single loads that this saves | 3 | 0 |

Digests cost nothing for each partition. They are a running sum of the writes.

**Outside the engine,** at 1.5x and in millicores:

| step | thread | millicores |
| --- | --- | --- |
| following each standby through arrival, fold and commit | protocol | 65 |
| queueing and indexing chunks | protocol | 45 |
| surveys for checkpoints, and tables' sizes | protocol | 35 |
| opening, preparing, committing and retaining | protocol | 30 |
| writing each partition's chunks | workers | 46 |
| mapping, zeroing and unmapping Netty's chunks | links | 30 |
| encoding and decoding messages, with the copying of their bytes | links | 75 |
| framing chunks, with the copying of their bytes | lineage | 55 |

So partitions account for 0.18 of the protocol threads' 1.06 cores. Most of the rest is the update path.

## What was kept

| change | own gain |
| --- | --- |
| A partition keeps sweep rules only once it has had a row that expires, and the version log keeps twice as many spare pages | 0.96, 0.98 and 0.97 of the engine's time at 200,000 events an epoch, and 0.98 at a million. The rules alone gave 0.975. That is about 2 µs for each partition and epoch, or 30 millicores. |
| Full batches of the links come from a pool that keeps one chunk of 16 MiB | 30 millicores became 3. A node that sends such batches holds 16 MiB more. |
| A standby's waiting chunks are linked to each other, and hold their own ids | 24 millicores became 8, since a look at the oldest now takes two cache misses in place of five. |
| The ballast gets its blocks from `posix_fallocate` | It is no longer written. See below. |
| A batch of events builds no streams to find replaced fields, if its source has none | 4 millicores became 1 on a small cluster with 20 producers. It had taken 16 to 21 on the full one, where a stream with no elements costs 7 µs, since its code has left the caches. A first fix removed only one of two streams, and gained nothing. |

### The 5% more on disk

[0.10.0 wrote 10 MB/s more than 0.9.0](cost-of-0.10.md), of 198. The `ballast` file grows to a sixteenth of the store, and in a cluster's first minutes nearly all writes grow the store. A sixteenth of 198 is 12.
Its zeros also went through the page cache, which writes them out in bursts. We did not measure whether those bursts delayed updates, nor compare the two releases' disk rates again.

## What lost

| idea | result | so |
| --- | --- | --- |
| Fetch one partition's objects before using them | 0.98 at 200,000 events an epoch | Within the noise. Nine levels of objects still wait for each other. |
| Fetch four partitions' objects, level by level | 0.96 of an owner at 200,000 events, or 25 millicores | Not kept. Five classes would each list their own fields, and go out of date unnoticed. |
| Probe for all tables' updates together | 30.0 ns against 30.4 for an owner, and 24.1 against 23.0 for a standby | No gain. |
| Huge pages for all of a worker's buffers over 128 KiB | The combiner took 59 ns against 63, and the owner 637 against 633. | No gain. |
| A standby keeps no backup of a row | A standby took 217 ns against 224, 201 against 190, and 216 against 232. With the profiler on, 276 against 300. | Not kept. About 30 millicores do not pay for a new way to lose a standby. |
| One chunk on disk for each group | Not built. The rows above that it could shrink add up to 0.2 cores, and half of those are copies that would stay. | A checkpoint, a move, a purge and a damaged byte each concern one partition, so all would have to cut shared chunks. |

## Wrong guesses

**That the replay debt was counted too high.** Each chunk adds 30 µs to it, which is nearly half of the debt at 2x, and so causes nearly half of the checkpoints. We ran 256 partitions with as many events and rows each as at 2x, and then restarted all nodes.
The debt was 17.2 s, and the replay took about 14 s of processor time: 11.1 of workers, and the rest in reads and planning. A standby's load reads each chunk by itself, which we estimate at 50 µs. So the count stays.

**That checkpoints are a large part of the cost.** At 2x they give way until the debt is about 20 s, against a setting of 8. They then took about 0.1 cores.

**That a low rate on two cores would show the cost.** Five nodes with 4,096 partitions fell behind there even at 100,000 events a second, [as before](lineage-by-group.md#wrong-guesses). Five nodes in one JVM, with 256 partitions, keep up with 250,000.

## What stands in the way

The changed build ran `bot` at 2x for 80 s after its warm-up, once, and its answers were not checked. It took about 7.2 cores, of which the workers took 2.6 and the hot key's thread 0.27. Four of those seconds had stale reads, 38,000 in all, and one of them had 35,000.
The load had only six cores, which makes the generator itself late, so the run says nothing of request latency.

The workers' profile is flat. Owners take 1.7 cores, standbys 0.8 and routing 0.24. Waiting for rows and index slots is a sixth of that, and [prefetch instructions](prefetching.md) would hide most of it.
Another 0.2 cores of the workers' time go to the kernel, when requests interrupt them. The profiler adds to that figure.
