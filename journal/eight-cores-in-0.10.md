# Eight cores in 0.10.0

Does this release hold 2x on eight cores? **Not yet.** On `standard` it met the service levels in two of three one-minute runs, where 0.9.0 met them in none. No run lasted the three minutes that the method asks for, so no load counts as held.

Each comparison had a fresh 32-core virtual machine (AMD EPYC) that ran nothing else. Its host was shared. "Stolen" is the processor time that the host withheld during the whole run, on all 32 cores, from `/proc/stat`.
Every run checked its answers. None was wrong, and no request failed. Times are in milliseconds unless they say otherwise.

## Against 0.9.0

    LOAD_CORES=8-23 bench/per-core --load standard --scale 2 --warmup 45 --seconds 60

514f3e91f is 0.9.0. Each build used its own load generator. The runs are in their order. Each committed 4,000,000 events a second, and none included a checkpoint of every partition.

| build | levels met | stale reads | read p99, p99.9 | update p99, p99.9 | readable p99.9 | worst 10 s: update p99, readable p99.9 | tick to commit | epochs/s | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 514f3e91f | no | 8.7% | stale | 26.4, 48 | 1,384 | 36, 1,409 | 418 | 2.2 | 1.5 |
| a7ea07eb6 | no | 0 | 8.3, 13 | **45.1**, 89 | 913 | 73, 946 | 254 | 3.5 | 0.6 |
| 514f3e91f | no | 2.4% | stale | 23.7, 47 | 1,278 | 35, 1,311 | 290 | 3.1 | 1.2 |
| a7ea07eb6 | yes | 0.06% | 8.3, 16 | 18.9, 30 | 901 | 24, 926 | 272 | 3.3 | 0.8 |
| 514f3e91f | no | 12.6% | stale | 25.1, 45 | 1,925 | 33, 1,950 | 416 | 2.4 | 0.8 |
| a7ea07eb6 | yes | 0 | 8.2, 11 | 18.9, 33 | 762 | 27, 799 | 274 | 3.5 | 0.4 |

| cores, user and kernel | 514f3e91f | a7ea07eb6 |
| --- | --- | --- |
| all | 7.85, 7.70, 7.68 | 7.64, 7.82, 7.78 |
| workers | 3.22, 3.20, 3.08 | 3.50, 3.57, 3.55 |
| client loops | 2.19, 2.07, 2.16 | 1.88, 1.91, 1.89 |
| protocol | 1.05, 1.06, 1.02 | 0.99, 1.03, 1.01 |
| mover | 0.12, 0.10, 0.11 | 0.09, 0.09, 0.10 |

The cores are full in both builds. [The client loops gave up a quarter of a core](requests-on-full-cores.md), and the workers took it and ran more epochs. That is where the fresh reads come from.

**The new build's first run had the worst update p99 of the six.** Ten of its seconds had a p99 of 62 to 105 ms, seven of them in a row, while reads stayed quick. The other threads' times were as usual and little was stolen. That suggests slow syncs, but no probe of the disk ran beside it, so the cause is not known. Nothing here rules out a change of this release.

## The other loads

These are single runs of 562fd1c66 on another machine, with the same command and no run of 0.9.0 beside them. That build still had [early ticks](overlapping-epochs.md), which act once an epoch takes over 250 ms, as it did here. The release does not have them.

| at 2x | stale reads | update p99, p99.9 | readable p99.9 | worst 10 s: update p99, readable p99.9 | tick to commit | epochs/s | cores | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--load viral` | 26% | 39.4, 110 | 1,704 | 102, 1,729 | 389 | 2.2 | 7.81 | 3.6 |
| `--load bot` | 92% | 41.7, 85 | 7,668 | 59, 8,028 | 848 | 1.2 | 7.75 | 29 |
| `--load standard --keyed-updates` | 7.1% | 41.2, 72 | 1,499 | 59, 1,548 | 385 | 2.8 | 7.77 | 5.5 |

All three missed. No plain `standard` run on that machine tells the load's part from the machine's. With keys, the protocol threads took 1.34 cores, against 1.13 and 1.09 in the other two runs.

## An overload

One run of 562fd1c66 had five nodes on cores 0 to 7, and the generator on 8 to 27 with a heap of 24 GB. The host withheld 1.2 s.

    bin/tidetable bench --dir DIR --scale 2 --faults --warmup 45 --seconds 80 --viewers 4000000 \
        --burst-events 1.5 --burst-requests 1.5 --burst-at 15 --burst-seconds 60

It was offered 6 million events a second for 60 s, and committed 5.5 million. By tens of seconds from the burst's start, that was 4.59, 6.19, 5.55, 5.68, 5.71 and 5.29. So it commits more than it holds, which was the target.
Over the 80 s, 85% of reads were stale. Read p99 was 11.4, update p99 39.4, and an event was readable after 13.6 s at the p99.9. The nodes used 7.73 cores.

## A death among seven nodes on 14 cores

    experiments/change-of-owners/run 0-13 14-25 SCALE --viewers 4000000 --videos 500000

The runs at 2x were cut to 26 s after a warm-up of 45, with the planned stop in second 17. Each pair of builds ran in turn. All four are trial builds, and none is the release. [A change of owners](a-change-of-owners.md) explains them.

| build | scale | stale reads after the death, s | first commit after | stale reads after the stop, s | read p99 | update p99 | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 566586a0b, before the changes | 1.75 | 1.06, 0.70, 0.99 | 895, 959, 954 | 0, 0.64, 0.14 | 15.4, 13.3, 11.6 | 139, 148, 146 | 2.3, 20, 1.7 |
| 60d3d6f24, with them | 1.75 | 0.57, 0.63, 0.64 | 846, 947, 950 | 0, 0, 0.35 | 12.4, 12.7, 11.1 | 162, 163, 192 | 1.3, 11, 0.9 |
| 62ca4348d, with early ticks and larger epochs after a fault too | 2 | 1.55, 0.80, 0.60 | 995, 991, 955 | 1.85, 0.95, 0 | 21.2, 23.9, 17.2 | 311, 365, 297 | 56, 1.3, 2.9 |
| 6b5fc8ac5, whose first tick also waits | 2 | 0.63, 0.82, 0.78 | 1,035, 1,120, 1,137 | 0.17, 0, 1.05 | 20.4, 18.0, 17.3 | 230, 222, 227 | 12, 2.3, 0.6 |

No run met the target of 0.5 s.

## Runs in which variants took turns

These chose among [the changes to requests](requests-on-full-cores.md). They ran 2x for 96 s on 4 million viewers, and switched the variant every 4 s, losers included. So their totals describe no build, but they show what the host does to a result.

| trial build | machine | stale reads | update p99 | readable p99.9 | tick to commit | stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| c639d33a4 | first | 6.7% | 28.8 | 1,851 | 307 | 1.3 |
| 1e62817fa | first | 0 | 24.7 | 729 | 215 | 0.7 |
| c639d33a4 | first | 0.002% | 24.7 | 897 | 222 | 0.9 |
| 1e62817fa | first | 47% | 3,211 | 34,079 | 309 | 389 |
| c639d33a4 | first | 100% | 112 | 41,157 | 1,070 | 276 |
| 1e62817fa | first | 0.09% | 25.6 | 946 | 249 | 0.8 |
| 5b4da141f | second | 43% | 24.6 | 3,670 | 450 | 5.9 |
| 5b4da141f | second | 100% | 108 | 52,953 | 1,558 | 52 |

2x has no slack. The same build was fresh in one run, and over 30 s behind a few minutes later, when its host withheld up to one of the eight cores.

## Not run

- Any run of 180 s, and any run at 1.5x. The time went to choosing among changes.
- `viral`, `bot`, keyed updates, the overload and the death on the final build, or on 0.9.0.
- Early ticks alone on eight cores, and the survival of routed input alone.

Three runs of 180 s at 1.5x on each load should come next, since that is the likeliest load to hold. Run a probe of the disk beside them, to explain the updates' tail.
