# Nodes that come back, and suspecting sooner

**Two parts of this were undone.** Suspecting sooner gained nothing on real processes, and failed the tests of short pauses; see [slack.md](slack.md). The wait of 15 s left history on two disks for longer than before, and `R14Kept` had been
narrowed to allow that. Repair now starts at once, and a node that restarts catches up on the partitions that repair has not reached. With few rows, repair always wins, so a restart again writes several times the node's rows.

## The problem

A node that restarted with its disk had each of its partitions written anew on three disks, and again when it was given places: seven times its rows. A fenced node dropped its rows, and loaded them again.
So fencing had to be rare, and a pause under 700 ms was waited out, with stale reads. The least that a return can cost is the lineage that the node has missed.

## The design

A temporary replica now records the absentee's place, also for a node whose process has ended. Such a node's disk does not count as a copy, and `status` says so. Its repair only waits, for 15 s.
The node is sent new chunks as a fourth copy, fetches the older ones from the temporary replica (`CatchUp`), and gets its places back (`Returns`). Safety rests on the look at the disk with which each term starts, as before.
A fenced node goes on folding the fourth copy, so its rows are level, and it takes the very places that it had in one step.

| option for a restart | so |
| --- | --- |
| Catch up inside the replica set | It needs a new decision to become in sync, and a way to tell a slow catch-up from a stuck one. Not built. |
| **Catch up outside it** | It reuses the fourth copy and the start of a term. The price is 15 s more on two copies after a real death. |

A planned stop still copies all history first, since P1 promises that it leaves no partition short of copies.

## Suspecting sooner

A failover takes about two epochs' time. So an early one helps only where epochs are short, and it harms a busy cluster, which is also where healthy nodes fall silent.
`suspect-after` therefore stays at 700 ms. The limit falls to 300 ms only while an epoch waits, the last one took under 40% of an interval, and reads would otherwise turn stale. Four times the median node's delays are added.

## What each gained

`simulate weather 15`, one run of 150 or 300 s each. Runs of the same code with other dice differ by half in the share of stale reads.

| after | kills: bases in 300 s, most owned | pauses: stale reads, most owned |
| --- | --- | --- |
| senders by name | 2,513; 2.0 shares | 7.5%; 3.5 shares |
| the early commit, and coming back | 2; 1.6 | not run |
| suspecting sooner, whenever an epoch waits | 0; 1.6 | 0.9%; 3.0 |
| levelling while nodes are away | 0; 1.4 | 2.2%; 2.0 |
| suspecting no sooner than freshness needs, and relayed orders | 2; 1.3 | 2.6%; 2.1 |

Levelling had been switched off while any node was fenced, which under constant pauses is always. It seems to cost freshness there. We guess that a partition that has just moved lacks a standby, and did not trace it.

On real processes, 15 nodes on eight cores are short enough of processor time that the early limit seldom applies. With 4,096 partitions and the quick compiler alone, a failover took 310 to 790 ms, of which 140 to 470 went to starting logs.
[Another entry](earlier-failure-runs.md#weather) has those figures. The first `CatchUp` looked at every claim on every beat of every node, which took 9% of the protocol threads' time.

## Disks and overload

A disk is allowed 20 ms for its quickest trial sync, which is an update's limit. At 100 ms, a disk with syncs of 50 ms was never fenced.
While the median node's tasks are late, the allowances for silence, pauses and syncs are five times as large. `FencingTest` has a node that collects garbage under overload.
The script of that known issue fenced nobody in its one run before the change, so real processes have not confirmed the cure.
