# Placing threads

## The problem

Five nodes share eight cores. The last worker was off its core for half of round 0 while other cores idled, and each hand-over between a node's client, protocol and journal threads woke another core.

## Method

One running cluster changed its threads' cores and policies every 4 s, in turn, three times round, at 0.75x. The machine's other half was overloaded by builds, so only large differences count.
Each figure is a median: of about 15 epochs, or of nine one-second p99s. "Home" is one core for each node, and "rest" the three others. No answers were checked in these runs.

| requests | two workers | other threads | tick to commit, ms | read p99 | update p99 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| anywhere | one only, idle class, as in 0.6.0 | anywhere | 353 | 10.6 | 24.6 | 6.44 |
| anywhere | idle class | anywhere | 338 | 11.3 | 29.2 | 6.61 |
| home | idle class, anywhere | rest | 238 | 9.1 | 24.3 | 5.96 |
| home | one idle at home, one normal on the rest | rest | 244 | 8.9 | 37.4 | 6.15 |
| home | normal, on the rest only | rest | 363 | 9.0 | 30.0 | 5.91 |
| home, slices of 1 ms | idle class, home and rest | home and rest | 259 | 8.2 | 22.0 | 5.94 |
| *a second cluster:* anywhere, slices of 1 ms | idle class | anywhere | 284 | 9.2 | 25.1 | 6.26 |
| home, slices of 1 ms | idle class, anywhere | anywhere | 255 | 8.1 | 24.1 | 6.04 |
| **home, slices of 1 ms** | **idle class, home and rest** (three workers) | **rest** | 234 | 8.2 | 20.9 | 5.87 |
| home, slices of 1 ms | nice 10 with slices of 20 ms, home and rest | rest | 223 | 8.8 | 20.7 | 5.69 |
| home, slices of 1 ms | the same, anywhere | anywhere | 220 | 9.0 | 26.2 | 5.47 |

## Who gets which core

| option | why not |
| --- | --- |
| `cluster start` numbers the nodes | Two clusters on one machine, or a node's child processes, would take the same cores. |
| Each node moves to the core that others use least | The kernel samples a core's use every 4 ms, and clients send on whole milliseconds, so the shares may be biased. Two nodes on one core would lapse for a second. |
| **Locks on the bytes of an empty file** | Chosen. A claim ends with its process. Nodes in different containers do not see one another's claims, so they choose at random, and leave a core that is full. |

Threads are placed only while the node is short of time. With cores to spare, a read need not wait behind a protocol task.

## Wrong steps

**Nice workers.** The table's last rows suggested that the idle class was needless, and that was built first. On a quiet machine at 1x, in turn with its parent commit, three runs of 25 s each with checked answers:

| | cores | tick to commit, ms | update p99, ms |
| --- | --- | --- | --- |
| not placed, idle class | 7.46 (the host stalled, and the load was not kept up), 6.21, 6.43 | 1,122, 271, 287 | 315, 17.5, 17.7 |
| placed, nice 10 | 5.97, 5.83, 7.10 | 235, 223, 287 | 22.5, 23.2, 29.1 |

The noisy machine had hidden 5 ms of update p99. In a trace of 3 s, request threads that waited over 3 ms spent 210 ms behind nice workers, and 36 to 84 ms behind idle ones. So workers are in the idle class again.

**Relief that never ended.** With the middle crew gone, the relief crew took over whenever normal threads left under a fifth of the cores. At 1.5x the relief crew's own time kept that true, and update p99 was 97 to 118 ms in three runs.
The relief crew now runs at nice 1, which the kernel counts apart.

That was half of the cause. At 1.25x the relief crew still worked in about one second of fifteen, and each such run had a second with an update p99 over 50 ms. `sched_setattr` ignores the nice value that comes with the idle policy,
so the idle workers counted as normal threads too. They now become nice first. At 1.5x, in three pairs of 15 s, that took update p99 from 49, 43 and 41 ms to 31, 21 and 40, and stale reads from 39%, 1.7% and 21% to 0.7%, 0 and 0.

**One optimising compiler thread in place of three** was to keep one node's compiling from filling the unclaimed cores. At 1.25x, 46 s into the load, the compilers then took 0.5 cores in place of 0.24, and update p99 was 34 to 53 ms against 20 and 24. Dropped.

## What was deleted

The crew at nice 10, the spare workers and their timer, and the meter of each worker's starvation. The compiler's rules in `bin/node.options` stay: they serve failovers, and were not measured here.
