# Measuring 0.9.0

Each section ran on a fresh virtual AMD EPYC with 32 cores and one disk, on a shared host. Each build used its own load generator. No run that finished had a wrong or unchecked answer. Times are in milliseconds.

To fit more runs in, most had [two clusters side by side](../experiments/side-by-side). **That suited the comparisons, but spoiled the search for the highest load.** In the last five pairs, both sides had the same update p99 to within 1 ms, whatever their loads. No lone run on that machine tested whether the shared disk was the cause.

## The rehearsal stays

`b8f86b2f` ran beside itself without the rehearsal, on 1.3 million rows. After 60 idle seconds came 25 s of 1x, and then 35 s of 1.5x after 25 s of warm-up.

| three pairs | rehearsed | not rehearsed |
| --- | --- | --- |
| cold: stale reads | 10.9, 6.0, 14.3% | 57, 99.5, 71% |
| cold: update p99 | 1,786, 1,958, 668 | 2,310, 3,932, 5,014 |
| warm: workers' cores | 2.91, 2.97, 3.01 | 2.85, 2.82, 2.88 |
| warm: all cores | 7.32, 7.39, 7.43 | 7.20, 7.27, 7.34 |
| warm: tick to commit | 215, 264, 236 | 213, 254, 215 |
| warm: stale reads | 0.77, 3.75, 0.51% | 0.55, 3.28, 1.00% |
| warm: update p99 | 32.0, 39.9, 33.0 | 30.5, 39.9, 32.8 |

The workers' cost of 2 to 5% showed in every pair, so it is probably real. We accept it for the better start.

## The early fence stays

The same commit ran 45 s of `pauses`, and then 45 s of `calm` beside eight busy loops. `suspect-after=701ms` turned the fence off.

| seeds 21, 22, 23 | on | off |
| --- | --- | --- |
| pauses: stale reads | 1.86, 2.05, 2.42% | 10.9, 11.8, 4.2% |
| pauses: bad Redis reads | 5.7, 5.6, 5.9% | 12.6, 14.5, 6.0% |
| pauses: update p99 | 352, 371, 381 | 647, 659, 598 |
| noisy calm: stale reads | 0, 0, 0 | 0, 0, 0.56% |
| noisy calm: bad Redis reads | 44, 8.3, 8.9% | 26, 6.6, 10.4% |
| noisy calm: nodes out | none | none |

## The main job

Each run took 180 s after 40 s of warm-up. The worst window gives read p99, update p99 and readable p99.9 of the worst ten seconds. Runs with the same number ran side by side.

| run | build | load | stale reads | update p99, p99.9 | readable p99.9 | worst window |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `fdb9a7eb` | standard 2x; committed 2.64 million | 100% | 234, 510 | 107,479 | stale, 471, 108,528 |
| 1 | `cfb39775` | standard 2x; committed 1.21 million | 100% | 4,522, 5,439 | 141,558 | stale, 5,407, 142,606 |
| 2, alone | `fdb9a7eb` | standard 1.5x; met the levels | 0.01% | 18.2, 27 | 893 | 9, 23, 946 |
| 3 and 5 | both | standard 2x | void: the disk filled, and both builds said so | | | |
| 4 | `fdb9a7eb` | standard 1.5x | 0.45% | 19.7, 30 | 1,073 | stale, 24, 1,163 |
| 4 | `cfb39775` | standard 1.5x | 20.9% | 31.4, 71 | 19,399 | stale, 79, 20,316 |
| 6 | `d239800d` | bot 1.25x | 1.16% | 37.1, 67 | 1,532 | stale, 68, 1,671 |
| 6 | | viral 1.25x | 0.24% | 37.1, 64 | 1,040 | stale, 61, 1,155 |
| 7 | | standard 1.25x | 0.03% | 35.8, 148 | 909 | 9, 188, 1,016 |
| 7 | | bot 1x | 0 | 35.1, 135 | 745 | 9, 177, 836 |
| 8 | | standard 1x | 0 | 31.0, 56 | 664 | 8, 51, 823 |
| 8 | | viral 1x | 0 | 31.2, 59 | 614 | 10, 67, 696 |
| 9 | | bot 1x | 0.05% | 34.6, 98 | 938 | 15, 123, 1,036 |
| 9 | | viral 1x | 0.58% | 34.6, 96 | 1,327 | stale, 129, 1,499 |
| 10 | | bot 1x | 0 | 29.7, 58 | 627 | 8, 56, 700 |
| 10 | | standard 1x | 0 | 29.2, 58 | 582 | 7, 58, 639 |

Runs 6 to 10 had another machine than runs 1 to 5. In run 1 the host withheld 435 seconds of processor time, and in the other finished runs 4 to 42. Five fixes to the nodes came after run 10.

An [earlier run at 2x](figures-before-0.9.md#twice-the-load) had an update p99 of 71 against 27 for `cfb39775`. Runs 1 and 4 show no such regression, but there is no clean run at 2x to rule it out. `cfb39775` did not run the viral and bot loads.

## Against the first whole version

`bench/per-core --load standard --scale 0.5 --warmup 40 --seconds 25` ran once for each build, alone and in turn. That is too short for a checkpoint of every partition.

| build | met the levels | read p99 | update p99 | readable p99.9 | cores |
| --- | --- | --- | --- | --- | --- |
| `8fcdf6c0` | yes | 6.9 | 16.5 | 410 | 5.3 |
| `64bbb2c` | no | 14.3 | 35.3 | 918 | 6.5 |

## The node with 8 GB

    taskset -c 16-23 bin/tidetable scenario dead-wide-node --server-cores 0-15 --warmup 560 --seconds 60

On `8fcdf6c0` this loaded its 3.2 million rows, and then ended with `waited 600 s in vain for n9 to hold its partitions`. No node had been killed, and the nodes' logs were not kept.
`WideNode.arrange` waits twice after the load: until every checkpoint is newer than the load, and until the restarted cluster is whole. We do not know which wait failed, or whether the scenario or the product is at fault. The scenario did finish on [an early 0.8.0](figures-before-0.9.md#failures).

A small run on `e09568d8` did finish, with `--viewers 480000 --videos 20000 --warmup 5 --seconds 10`. Its node held 1.3 GB of recent checkpoints. No read was stale, update p99 was 214, and 112,770 reads and all rows were right. So the failure depends on the size, or does not always occur.

## What to do next

1. Find why that scenario did not get past its preparation at full size.
2. Run each load three times alone, at 1.5x and 2x. A run takes six minutes with its check.
