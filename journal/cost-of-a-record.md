# What a failover's record costs

## The problem

A failover's record held real protocol threads for 30 to 175 ms, and every update waits meanwhile. A study blamed the roles' passes over all 4,096 partitions, and proposed that each role visit only the partitions that the record changed.

## The measurement

We timed each role and each step on real processes: 15 nodes on eight cores of a busy machine, with only the quick compiler, under `bench/weather kill-10`. A record changed about 800 partitions. The figures are a node's processor time, in ms.

| | a process's first failover | later ones, medians |
| --- | --- | --- |
| the whole record | 17 to 18 | 3.3 to 4.7 |
| of that, applying it to the state | 10 | |
| of that, all roles together | 4.3 | 2 |
| planning it, on the controller | 18 | 7 |
| the record's wall time, with 15 nodes on eight cores | 62 | 7 to 11 |
| from its proposal to that of the next commit, in wall time | 407 | 130 to 190 |

**The guess was wrong.** The full passes take under 2 ms, since they already skip a partition whose placement is the same object. A list of changed partitions could gain no more than that, and would need a second path beside the one for snapshots. It was not built.

The long records were first ones. Their code had never run, so it ran in the interpreter and linked its lambdas on the way. On most nodes of a real cluster, the next failover is the first.

## What was built

`FailoverRehearsal` plans and applies six failovers of a made-up cluster, three seconds after a process starts, on a thread that nothing waits for. It warms the planner, the codec, the transitions and the layout. It does not warm the roles.
It takes about 0.35 s of processor time. These are first failovers of six idle nodes on three cores, with and without it in turn, twice:

| | without | with |
| --- | --- | --- |
| the record's processor time on a node, ms | 40, 39 | 26, 23 |
| its wall time, median, ms | 102, 79 | 56, 32 |
| from its proposal to that of the new segments, ms | 237, 178 | 167, 147 |

Under load it showed no gain: on the 15 nodes above, a first fence took 15.5 ms without it and 16.3 ms with it. Those were single runs of different builds, and the second had twice as many epochs. **The target of 20 ms of wall time is met only by warm records on cores that are not crowded.**

## What is left

The cost that remains follows the number of changed partitions, and is spread over the new terms: tails, segments, standbys and the moves back. With seven nodes and the load on three cores, a record changed 1,750 partitions and took 15 to 25 ms of processor time. The next commit then came 0.4 to 0.9 s later.
