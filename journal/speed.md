# Where the time goes

## The problem

The plan ([main-job-and-target.md](main-job-and-target.md)) had 2,000 ns an event for everything. The first whole system, on eight cores at a
quarter of Tidewater, used all eight and fell behind: 15,000 ns an event. Thread times from `/proc` and async-profiler showed that little
of it was the batch.

All runs are on AMD EPYC virtual machines. Those marked *quiet* had a machine to themselves. The others shared it with builds and tests, and
for an hour that made every profile look flat and every figure about twice too large. That was the costliest mistake here: measure on a quiet machine from the first run.

## The first release

| change | evidence | result |
| --- | --- | --- |
| Compose each record's binary form from method handles, in place of lambdas over boxed values; take updates in rounds; gather for 4 ms in the client | The codec and wake-ups led the protocol thread's profile | Quiet, at 1x and overloaded, one usable pair: protocol 1.32 to 1.01 cores, client loops 2.39 to 2.01, events/s 344,000 to 482,000 |
| Replay debt from the median task | Preempted tasks counted as replay time, so load caused checkpoints, which caused load | Debt stays at its limit of 4 s, where it had reached 16 s |
| A read task is late only beside its peers; producers hedge only when their stream has stopped | Under overload 4 epochs in 10 took no events, and 335 attempts were discarded | Fewer wasted attempts, but eight cores still did not carry 0.6x |
| G1 on huge pages, in place of ZGC | A guess that TLB misses made everything slow | Wrong. Quiet, at 0.25x: 5.5 cores against 5.9, but update p99 50 ms against 36, and stale reads |
| Short scheduler slices for the threads that requests wait for, with lineage built on a worker and a lazier balancer | A guess that preemption made the updates' tail | Quiet, three alternating pairs at 0.25x: update p99 26.2, 28.3, 27.6 ms before, and 32.5, 26.5, 27.4 after. Read p99 7.3, 8.0, 7.6 before, and 11.8, 10.1, 10.6 after. The slices went to `experiments/short-slices`; the other two stayed, with no gain shown |
| Both gathering waits back to 2 ms, and bulk writes in steps of 256 KB, not 1 MB | The waits alone could take 10 of the 20 ms. A probe's fsync had p99 4.1 ms beside the cluster | Probe 2.2 ms. Update p99 by the second went from 22-28 ms to 20-28 on eight cores, for 0.9 more cores. On 16 cores it holds |

That release held a quarter of Tidewater on 16 cores, and kept up with 1x in 10.6 of them.

## From 10.6 cores to 4.6

| threads, at 1x | first release, on 16 cores | now, on 8 | how |
| --- | --- | --- | --- |
| client loops | 3.7 | 1.9 | Half the packets ([update-rounds.md](update-rounds.md)) |
| protocol and journal | 2.5 | 0.9 | A third of the rounds, and appends journalled unread (the same) |
| workers | 2.6 | 1.1 | [Records off the heap](record-layout.md), [rows changed in place](rows-in-place.md), and fewer checkpoints |
| bulk links, lineage and checkpoint files | 1.4 | 0.6 | No compaction of dying lineage, and paced checkpoints ([early-lineage.md](early-lineage.md)) |

Cheaper was not enough. With three cores to spare, 1x still missed its service levels, for four reasons that no profile of processor time showed:

| symptom | found by | cause |
| --- | --- | --- |
| Read p99 of 11 ms, and then pauses of 100 ms | Switching priorities on a running cluster, and the safepoint log | [How workers yield](threads-and-priority.md) |
| Update p99 of 22 ms on a calm disk | Timing every task of the protocol thread | Two waits that added up, and a snapshot at commit |
| Epochs of 320 ms, with no slack | Timing an epoch's steps | All lineage was written at the end |
| One stall of 800 ms, a minute into every run | The disk's counters, second by second | Deleting 5 GB at once |

The wrong guess that cost most was that the last one was noise from other work on the machine. It came at about the same second in every run.

The bot load still turns stale for about ten seconds, a minute in, in three runs of four with that warm-up. The balancer's moves were the first suspect, but had ended by then.
Lineage compaction starts at about that time, and is the next.

None of this carried over in full to an older Milan. There, in runs with a short warm-up, the same build took 5.8 cores at half the load, against the baseline's 6.8, and held
neither. Whether that is its compilers or its slower wake-ups has not been found out.

## What stops it short of 2x

This was the forecast. [twice-tidewater.md](twice-tidewater.md) has what happened when 2x was tried.

At 2x the requests' packets grow by a sixth, and everything else doubles. That makes about 7.5 of the 8 cores, by arithmetic.

1. **The epoch's time** gives way first. It must end 420 ms after it opens, and its first round gets only the cores that requests leave: under four at 1x, and about three at 2x.
   Two million events at 500 ns are a second of processor time.
2. **Packets** take 1.3 cores at any high load: 400 connections, 5 ms to gather in, and 20 µs a packet. Reads have no latency left to trade for fewer.
3. **Cache misses.** A read follows a dozen pointers, and an update about fifteen, on machines where each miss costs some 200 ns.
4. **The disk** would take 750 MB/s of its 1,200, with the journal's fsyncs queued behind that.

## What to try next, in order

Batched reads and cheaper passes over the partitions were on this list, and are in [slow-wake-ups.md](slow-wake-ups.md).

1. Put the heap on huge pages, which needs another collector or a setting of the system.
2. Run the first round on input as it arrives. It needs an order that does not wait for the manifest, so it changes R4.
3. Compress lineage. By estimate it saves a third of its bytes, and costs what it saves in copying.
4. Save only the changed parts of a row for its readers. Copying it whole is most of a wide row's cost.
5. Ship an ahead-of-time cache with method profiles. Five JVMs compile for a third of a core during their first two minutes.
