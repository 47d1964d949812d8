# Where a failover's time goes

The aim is a new epoch within 1 s of a node's death. We looked for waits that safety does not need, in the code, in the logs of a restart of all,
and in a profile of six nodes with 4,096 partitions under a light load. The machine was crowded, so the profile gives shares, and no times.

| found | done |
| --- | --- |
| After a restart of all, the first controller expelled its own node's old incarnation 0.6 s before the others', and gave its seats to those. Three fifths of the partitions were then repaired, and a fifth moved back. | Nothing is reassigned until most members have been heard from. |
| The protocol thread had five times the workers' samples. Each batch of new segments was a record of its own, on which every node looked up 12,288 names. | Batches are gathered for 50 ms unless they end the recovery, and members are found by incarnation. |
| Every client fetched the map at once, and each answer was worked out afresh. A status counted seats through the planner's tables. | The owners' list is kept for each version of the state, and status only counts. |
| The last partition to load could wait 100 ms for a timer that an earlier one had set. | It waits 5 ms. |
| No input was routed until every partition had loaded. | It is routed once every partition has an owner. |

What is left is work, or needed:

- Replay, which `replay-debt` bounds at 4 s of processor time, spread over the heirs. A smaller value buys time with checkpoints.
- The election, 350 to 700 ms after the leader's last heartbeat. A shorter one would depose leaders on busy two-core machines.
- The first epoch, which holds all the input of the lapse.
- In a restart of all: the JVMs' start, the verification of each disk, the regroup with cold code, and loading every partition.
- Each heir walks a partition's chain of pieces when a segment starts, a tenth of that thread's samples. It is what finds a damaged copy (R13).

## Under load: the compilers

At a quarter of Tidewater, loading is 2.0 of a failover's 2.6 s. A profile of one heir across a death gave the compilers 40% of its samples, the client loops 18%, the protocol thread 14%, and the workers 12%.
A first failure takes branches that the hot code has never taken, so that code is thrown away and compiled again. A second death in the same cluster, 40 s later, loaded more rows in 1.3 s against 1.9.

| option | so |
| --- | --- |
| Compile untaken branches too (`PerMethodTrapLimit=0`) | Tried and taken out: it costs healthy workers 15 to 22% ([slow-wake-ups.md](slow-wake-ups.md)). |
| Lower the compilers' priority | Tried: [experiments/yielding-compilers](../experiments/yielding-compilers). |
| Rehearse: have each node load one of its heir's partitions now and then | Not built. It could save at most those 0.6 s, and would also find damaged copies early. |
| Halve `replay-debt` | Not done. By arithmetic it saves 0.5 s, and adds 130 MB/s of checkpoints at 2x, where the disk is the limit. |
| Have heirs load ahead once an owner has been silent for a third of the limit | Kept. On separate machines they start 0.4 s after a silent death, and not 1.5. |

Shadows for a late node were meant to make sidelining rarer and softer, and did stop nodes that were only compiling from being moved twice. But they wait five intervals, and
the `slow-node` scenario now takes 14 s to be on time for good, where an earlier run on another machine took 9. The two were not run side by side.
