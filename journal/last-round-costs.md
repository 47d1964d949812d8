# What the last round's fixes cost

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
