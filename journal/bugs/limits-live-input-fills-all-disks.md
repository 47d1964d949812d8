# Live input filled all disks, and the cluster stayed down

Found by a model testing the limits.

**How it showed.** Producers sent events that five nodes folded with ease, but that checkpoints could not follow. `status` was healthy while all five disks filled. The control log then lost its leader, reads stopped, and a restart did not help.

**Cause.** Only bulk input waited for checkpoints, and only for their bytes, not for replay time. Nothing looked at free space before a write failed. Only a checkpoint frees lineage, and that needs room.

**Fix.** Each node has [a budget for lineage and a reserve of disk space](../a-budget-for-lineage.md). Near the budget, checkpoints go as fast as they can. At either limit events wait, and further on so do updates. `status` says why. A node deletes its `ballast` file if the disk fills anyway.

**Cost.** A cluster that used to run up debt without end now has stale reads instead. Checkpoints can exceed `bulk-rate`. Up to a tenth of each disk stays free, and the ballast takes a sixteenth of the store's size. The heartbeat and the tick have new fields, so input is held back only once the upgrade is finalized.

**Tests.** `LineageBudgetTest` and `BallastTest`, with the mutants `admit-past-the-lineage-budget` and `ignore-a-short-disk`.
