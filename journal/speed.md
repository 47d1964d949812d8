# Where the time goes

## The problem

The plan ([main-job-and-target.md](main-job-and-target.md)) had 2,000 ns an event for everything. The first whole system, on eight cores at a
quarter of Tidewater, used all eight and fell behind: 15,000 ns an event. Thread times from `/proc` and async-profiler showed that little
of it was the batch.

All runs are on AMD EPYC virtual machines. Those marked *quiet* had a machine to themselves. The others shared it with builds and tests, and
for an hour that made every profile look flat and every figure about twice too large. That was the costliest mistake here: measure on a quiet machine from the first run.

## What was tried

| change | evidence | result |
| --- | --- | --- |
| Compose each record's binary form from method handles, in place of lambdas over boxed values; take updates in rounds; gather for 4 ms in the client | The codec and wake-ups led the protocol thread's profile | Quiet, at 1x and overloaded, one usable pair: protocol 1.32 to 1.01 cores, client loops 2.39 to 2.01, events/s 344,000 to 482,000 |
| Replay debt from the median task | Preempted tasks counted as replay time, so load caused checkpoints, which caused load | Debt stays at its limit of 4 s, where it had reached 16 s |
| A read task is late only beside its peers; producers hedge only when their stream has stopped | Under overload 4 epochs in 10 took no events, and 335 attempts were discarded | Fewer wasted attempts, but eight cores still did not carry 0.6x |
| G1 on huge pages, in place of ZGC | A guess that TLB misses made everything slow | Wrong. Quiet, at 0.25x: 5.5 cores against 5.9, but update p99 50 ms against 36, and stale reads |
| Short scheduler slices for the threads that requests wait for, with lineage built on a worker and a lazier balancer | A guess that preemption made the updates' tail | Quiet, three alternating pairs at 0.25x: update p99 26.2, 28.3, 27.6 ms before, and 32.5, 26.5, 27.4 after. Read p99 7.3, 8.0, 7.6 before, and 11.8, 10.1, 10.6 after. The slices went to `experiments/short-slices`; the other two stayed, with no gain shown |
| Both gathering waits back to 2 ms, and bulk writes in steps of 256 KB, not 1 MB | The waits alone could take 10 of the 20 ms. A probe's fsync had p99 4.1 ms beside the cluster | Probe 2.2 ms. Update p99 by the second went from 22-28 ms to 20-28 on eight cores, for 0.9 more cores. On 16 cores it holds |

## What stops it

Cores in use with 16 to choose from, so that nothing is starved:

| threads | 0.25x | 1x | so, fixed | and for each 1x |
| --- | --- | --- | --- | --- |
| client loops | 1.82 | 3.72 | 1.2 | 2.5 |
| protocol and journal | 2.29 | 2.47 | 2.2 | 0.2 |
| workers | 0.82 | 2.64 | 0.2 | 2.4 |
| bulk links, lineage and checkpoint files | 0.51 | 1.43 | 0.2 | 1.2 |

1. **Packets.** One costs about 25 µs on these machines, not the 10 that was guessed. Eighty clients with five connections each, and 10 ms to answer
   in, cannot send much under 80,000 packets a second however they gather. The update log's rounds are a second fixed cost of the same kind.
2. **The engine** takes 1,300 ns an event with checkpoints, against a planned 500 and a yardstick of 320. Its profile is flat ([table-layout.md](table-layout.md)).
3. **Five JVMs compile the same code,** which takes half a core to a core for the first minute. A cold cluster that is given its full load falls behind just then.

Even with free packets, 2x needs 7.6 cores for the last two rows. So the goal needs the engine at about half its cost too.

## What to try next, in order

1. Choose the gathering waits by load. They are short for a quarter's latency, and cost two cores at any load.
2. Let heirs journal an append's bytes without decoding them, and check the fence by generation.
3. Batch the client loops' system calls with io_uring.
4. Generate row and record code for each schema.
5. Ship an ahead-of-time cache with method profiles, for the cold start and for failover.
