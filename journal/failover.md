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
