# After a few bursts, a job with the default memory took no event again

**Found by** a model testing named jobs and feeds. 0.7.0 has the bug too.

**How it showed.** Two named jobs of 1 GiB got bursts of 3,000 small events that wrote rows of 2 KB, about 30 MB in all. Some of their processes then stayed at a memory pressure over 1, with under 2 MiB of rows. No fault was needed.

**Cause.** Such a process has 358 MiB outside its heap before input stops, and takes about 175 MiB while idle. The bursts left up to 240 MiB more, which nothing gave back. Netty's metrics, a heap dump and the process's memory map showed three parts of similar size. Each part grows with the number of cores.

| what was kept | why |
| --- | --- |
| Netty's pools, up to 128 MiB, against 48 MiB while idle | The links had their own pool, with chunks of 16 MiB. One small buffer in a thread's cache keeps its whole chunk. |
| The engine's work buffers, about 70 to 100 MiB | Every thread that had read or spilled rows kept its buffers. The writers' spill batches were never dropped, nor was a scratch space under 8 MiB, however many there were. |
| Memory that had been freed, up to 140 MiB | When a large block is freed, glibc raises the size from which it maps and trims. `malloc_trim` does not reach the end of any arena but the first. |

With only the links' pool removed, the bug still showed.

**Fix.**

- The links use Netty's default pool. `bin/node.options` gives that pool four arenas on any machine, and trims the threads' caches every five seconds.
- A worker borrows its buffers for one task, from `ThreadBuffers`. From a pressure of 0.8 the node drops the idle ones, and the idle spill batches. Idle scratch spaces count by their sum.
- Every process fixes glibc's two thresholds as it starts.

After the same bursts, the pressure was 0.6 to 0.8, rows included. It was the same with `-XX:ActiveProcessorCount=64`. No machine with that many real cores was tried.

**Tests.** Each of these was seen to fail without its part of the fix. Netty's part has no test of its own.

- `MemoryAccountTest.theCLibraryKeepsNothingOfWhatManyThreadsHaveFreed`
- `WorkerPoolTest.idleThreadsKeepNoBuffersOnceThoseAreDropped`
- `ShuffleBudgetTest.soAreThoseOfManyWorkersThatEachDidALittle`
- `ColdRowsTest.theBuffersWithWhichWritersSpillAreFreedOnRequest`, in the engine

**Cost.** A message of 4 to 16 MiB between nodes now takes fresh memory, and so does most of what is allocated off the heap in blocks of 1 MiB or more. A busy node above 0.8 grows more of its buffers anew every five seconds.
In two short runs each at 300,000 events a second, five nodes took 2.94 and 2.97 cores, against 2.92 and 3.18 before. The machine was too busy to compare latencies. Higher loads and the time of a recovery were not measured.
