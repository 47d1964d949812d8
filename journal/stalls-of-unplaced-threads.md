# Stalls of unplaced threads

## The problem

With every read through the Redis port or through HTTP, the main job missed its limits even at 0.5x. Most seconds had a read p99 under 10 ms, and a few had 70 to 190 ms. Those stalls hit updates too.
The suspects were a wait for an epoch to be revealed, a wait for an account's own updates, storms of hedged reads, the compiler, the collector and the generator.

The floor is far lower. Five nodes use 5.3 of their eight cores at 1x with Redis readers, and a read's own way takes about 3.3 ms.

## The trace

A temporary build logged, for each 100 ms: slow lists by owner, waits for a reveal, hedges, repeated reads, and whether the node had [placed its threads](placed-threads.md).
Beside it ran the JVMs' logs of safepoints, and a sampler of each client loop's running and waiting time. One cluster changed its rules every 3 or 4 s.
The runs had 1 million viewers and 300,000 videos, and no wrong answer. Other work loaded the machine's other half.

| Redis readers at 1x, p99 of each second | read, ms | update, ms |
| --- | --- | --- |
| threads placed, 12 s | 6 to 13 | 11 to 20 |
| placed, and hedges only after 60 ms, 18 s | 6 to 23 | 12 to 28 |
| not placed, and hedges only after 60 ms, 17 s | 27 to 120 | 18 to 49 |

So the stalls come whenever a node leaves its threads to the system. In such a stall, all five client loops were runnable and waiting for 50 to 80 ms of each 100, while one to three cores idled.
The test machine's kernel starts with `sched_vcpu_pack=15`, and seems to gather threads on few cores. Another kernel may stall less; none was tried.
A pipelined read needs all five loops, so it meets the longest of their waits. A Java read needs one loop.

A node gave up its placement in three cases:

| old rule | how these readers can meet it | new rule |
| --- | --- | --- |
| Half of the cores are free | Loads of 0.3x to 0.5x leave up to 48% of the cores idle, which is near that line. | Free cores do not matter. Request threads that use a fifth of a core are placed. |
| The request threads use over 0.9 of the one core that a node of five may keep | HTTP at 0.5x takes 0.8 to 1.07. | The client loop keeps the core, and the other request threads move to the unclaimed cores. |
| Under 5% of that core is left, which was taken for another program | The node's own use and the host's steal add up to that. | It counts only if the node's own use is under 70%. |

Only the second case was seen to happen by itself in these traces. The other two follow from the code and the measured loads, and their own gains were not measured.

| HTTP readers at 0.5x, p99 of each second | read, ms | update, ms |
| --- | --- | --- |
| the old rules, 8 s | 35 to 118 | 24 to 43 |
| the client loop keeps the core, 8 s | 7 to 14 | 19 to 38 |

## What it costs elsewhere

| the old rules against the new, in turn | old | new |
| --- | --- | --- |
| `HMGET` pipelined by 32 with no other load, thousands a second, in three timings of about 1 s | 602, 413, 515 | 566, 472, 626 |
| the same, not pipelined | 49, 37, 34 | 40, 44, 48 |
| Cold nodes that meet HTTP readers at 0.4x at once, one run of 46 s each: read p50, s | 16.9 | 10.7 |
| the same: update p99, ms | 3,604 | 346 |
| the same: stale reads, millions | 1.0 | 1.3 |

The first two rows differ by less than their noise. The cold nodes were overloaded for the whole run under both rules, since uncompiled code and the compiler filled all eight cores.

## What lost

**Always giving the loop the core alone.** With Redis readers at 1.5x, that took a usual second's read p99 from 8-12 to 5-8 ms, and raised update p99 from 14-20 to 20-51 ms. So the threads part only when they no longer fit.

**A fixed core for each protocol thread that has left its loop,** with the journal thread staying. The one run was overloaded while the host took 0.3 to 1.4 cores away, so it showed nothing. That is still the next thing to try.

**Later hedges.** A late list becomes a call for each of its rows, and every stall had thousands of those. But they follow a stall and do not cause it: the first table's second row is no better than its first.

## The other suspects

| suspect | finding |
| --- | --- |
| Waits for a reveal | 0 to 7 ms for each epoch while threads are placed. One wait of 141 ms came in 32 s at 1.5x. |
| Waits for the account's own updates | No read was handed back by its owner in a second without a stall. The benchmark's readers never update. |
| The collector | Warm nodes' safepoints took up to 17 ms, and mostly under 3. In the first minute they took up to 102 ms, nearly all of it to reach the safepoint. |
| The compiler | It takes 2 cores in the first minute, and reads are stale for 25 to 45 s after a cold start under load. |
| The generator | Its threads ran half of the time, and mostly waited under 5 ms of each 100. |

## The targets afterwards, and why each is missed

These runs are of `c2bc68c2`, with five nodes on eight cores, and without switches. Each is one short run, and none had a wrong answer.
Fault tests overloaded the machine's other half and shared its disk. There was no control with the old rules or on a quiet machine, so the runs cannot part the product's share of a miss from the machine's.
The first run had all 10 million viewers. The others had 1 million, and followed one another on one cluster.

| readers, load | warm-up and run, s | read p50, p99 in ms | update p99 | stale | cores: client loops, all | what was measured beside it |
| --- | --- | --- | --- | --- | --- | --- |
| Redis, 1.5x | 90, 30 | 3.8, 18.6 | 21.2 | 0.1% | 2.4, 6.4 | Half of the seconds had a read p99 of 7 to 10 ms, so the limit leaves no room for a stall. Six had 24 to 64 ms or stale reads, and were not traced. |
| Redis, 1x | 70, 25 | stale | 465 | 100% | 2.1, 6.9 | The nodes were still clearing the backlog of their start, and the compiler took a core. Updates stalled for up to 1.7 s in the warm-up, which was not traced. |
| HTTP, 0.3x | 22, 20 | 3.3, 35 | 26 | 0 | 3.0, 5.6 | The host took 0.2 to 2.3 of the 16 cores away. In the worst seconds a loop ran 60% of the time, and waited up to 40% for its shared core. |
| HTTP, 0.5x | 8, 16 | 4.1, 42 | 46 | 0 | 3.4, 6.1 | A loop ran 68% of the time and waited 2%. Single loops ran without a rest for 100 to 300 ms, and the generator's threads reached 94%. |
| HTTP, 0.75x | 4, 8 | 3,080 and falling, stale | 82 | 4% | 4.0, 7.3 | The loops filled their cores, with a backlog from the generator's start. |

**No run of that build met the limits through either port.** One earlier run of 16 s did, through Redis at 0.3x: read p99 4.7 ms, and update p99 11.

An HTTP read costs the loops about 30 µs, and over half of that is the kernel's. So 0.75x needs 4.5 cores of five loops, and the cost of a packet for each read is what misses that target.

Per second of processor time, pipelined `HMGET` reached 42 to 70% of Valkey's rate, and single `HMGET` 31 to 41%. [The causes](rounds-together.md#where-a-reads-time-goes) are the second hop and the five nodes' background work. They were not profiled again.
