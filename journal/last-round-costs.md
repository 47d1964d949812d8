# What the fixes since the fifth release cost

Each bug's file in [bugs/](bugs) names its own cost. This page has what was measured of them together.

## Steady load

    bench/per-core --load standard --scale 0.5 --warmup 30 --seconds 30

2a61588c and 496c4571 ran in turn, three times each, on one otherwise idle virtual AMD EPYC. That is 1,000,000 events, 100,000 reads and 25,000 updates a second on eight cores.
Every run held the service levels, and had no wrong answer.

| | 2a61588c | with the fixes |
| --- | --- | --- |
| cores used | 5.34, 5.84, 5.15 | 5.08, 5.64, 5.14 |
| read p99, ms | 7.8, 8.2, 7.5 | 7.4, 7.7, 7.5 |
| update p99, ms | 17.7, 19.5, 17.2 | 16.3, 18.0, 17.0 |
| tick to commit, ms | 203, 247, 191 | 195, 234, 203 |

No cost shows. The runs of one commit differ by more than the commits do.

Not measured: the highest load, jobs with event time or timers, Kafka input, and the HTTP and Redis ports. Fixes touch all of those.

## Failover

A new owner now waits until 700 ms after the lost node was last heard. [That fix](bugs/history-expelled-owner-unmarked-read.md) has the figures, which are from the simulator only.

## Steady load, after the later fixes

The same command, with 2a61588c and 913046b9 in turn, three times each. Between the two comparisons updates gained a deadline and a check of their sums, and heartbeats a digest of producers.

| | 2a61588c | 913046b9 |
| --- | --- | --- |
| cores used | 5.53, 4.97, 4.84 | 5.10, 5.48, 5.07 |
| read p99, ms | 7.6, 7.5, 7.3 | 7.5, 7.9, 7.6 |
| update p99, ms | 17.7, 16.8, 15.9 | 17.9, 18.7, 17.4 |
| tick to commit, ms | 212, 184, 181 | 200, 233, 202 |
| reads marked stale, of 3 million | 0, 0, 0 | 585, 6,569, 0 |
| held the service levels | yes, yes, yes | yes, **no**, yes |

No answer was wrong. Updates take about 1 ms more at p99, and epochs about 20 ms more, which is within the spread of the first comparison.
**Two runs had a moment of stale reads, and one missed the limit on freshness by 12 ms.**

## Stale reads under steady load

A third comparison, of 2a61588c and d977a0c1 with added logging, had no stale read in three runs each, and all six held the service levels. The worst freshness was 799, 737 and 762 ms for the release, and 909, 811 and 770 ms with the fixes.
The slowest epochs came with bursts of the JIT compiler, which may displace the idle-priority workers. That is inferred, and no fix has been tried. `bugs/steady-load-makes-reads-stale` repeats the run.

## Steady load, with all the fixes

The same command, with 2a61588c and 0a0bcaca in turn, three times each. All six runs held the service levels, with no wrong answer and no stale read.

| | 2a61588c | 0a0bcaca |
| --- | --- | --- |
| cores used | 5.47, 4.95, 5.61 | 5.24, 5.29, 5.05 |
| read p99, ms | 7.8, 7.4, 8.6 | 7.8, 7.6, 7.5 |
| update p99, ms | 17.8, 16.3, 18.9 | 18.7, 17.9, 16.9 |
| tick to commit, ms | 227, 189, 264 | 199, 200, 218 |

A comparison with cf9eae00 just before it ran on a busy host, which kept the processors waiting for 9 to 99 s in each run. The release missed the service levels in two runs, and the fixes in all three, with 5.27 to 6.08 cores against 6.25 to 6.90.
The release had 0, 148,365 and 4,250 stale reads, and the fixes 214,080, 139,576 and 687,388. So a busy host is enough to make reads stale in both, and the fixes may have less to spare.
