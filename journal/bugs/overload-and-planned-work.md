# Planned work makes reads stale, and overload passes over healthy nodes (open)

Found in [the failure scenarios](../earlier-failure-runs.md) and [on a fleet](../fleet.md).

**Shows:** five nodes shared four cores with a load of 20,000 events a second, which left no read stale. Then 35% of reads were stale beside exports, 21% while two nodes were added, and 69% during a drain.
The commands and the new nodes' cold JVMs used the same cores. Under a load that left the cluster 24 s behind, a healthy node was passed over as silent in one run of two.

**Cause:** [traced for exports and queries](../background-work.md), and mended there. New nodes set off seconds of compiling on all nodes. Moves wait for late epochs, but for eight intervals at most, and then up to a sixteenth of the partitions go at once (`Balancer`).
Moves do not slow down when reads turn stale, which is the next thing to try. A swamped node's heartbeats look like a failing one's.

**Partial fix:** background work waited for an open epoch for only one interval, and was let go at each commit. So it got all workers just when epochs were late. It now waits through a late epoch and into the next, and keeps its eighth.
While epochs are late, a round starts only a few moves. A drain on an overloaded cluster therefore takes up to 24 times as many rounds. `WorkBesideLateEpochsTest` shows both rules. Compiling and pinned versions still cost epochs time.

**Tests:** [bugs/planned-work-makes-reads-stale](../../bugs/planned-work-makes-reads-stale/run) and [bugs/overload-passes-over-healthy-nodes](../../bugs/overload-passes-over-healthy-nodes/run), which are expected to fail. The second needs luck.

**The second script cannot confirm the cure.** On two cores it fenced nobody in five runs. It also fenced nobody in two runs of a build without the allowances for an overload. A script that fails without those allowances is needed first.
