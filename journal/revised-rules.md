# One flag for all fixes that change what a fold writes

**Problem.** Lineage stores a digest of what each epoch wrote, and a replay that writes anything else halts (R15). Many fixes of 0.10.0 change what a built-in fold writes: windows, joins, copies, waiting records and clocks. Nodes of 0.9.0 and 0.10.0 also serve together during a rolling upgrade, where a standby of one release replays the epochs of the other.

| option | verdict |
| --- | --- |
| Go by the active format. | A replay after `upgrade finalize` still covers epochs from before it, and lineage of one job version would then hold two kinds of epoch. |
| A flag for each fix, as `everyCallWrites` is. | Each needs its own upgrade, and the combinations would never be tested. No cluster can have some of this release's fixes without the others. |
| Set the flag at the next deploy. | A cluster that never deploys again would keep the wrong rows. |
| **One flag in the catalog, set by a job version that the controller starts.** | Chosen. A replay already loads the version that ran each epoch. |

**How it works.** `RevisedRules` is the flag. A new cluster has it. `CatalogUpgrades` deploys the running job again with it as soon as format 9 is active, for `main` and for each named job. `Candidate` gives every deploy, rollback and restore the rules of the active format, so a backup of either release can be restored into a cluster of either state.

**What that asks of a fix.** The controller's deploy does not run the job's code, so the new rules cannot add a field, a table or a declared stage. The join's notice of a lost partner is a record of an existing stage for that reason. The new rules must also go on from rows that the old ones wrote.

**A wrong guess.** I took the active format from the cluster's state for the first job too. A cluster that is being founded has the format of 0.9.0 until its first record, so every new cluster began with a needless second version. Four simulator scripts showed it.

**What a fix does not need the flag for.** Whatever only a live epoch decides, such as which records become dead letters or which timers fire, reaches a replay through lineage.

**Cost.** The old rules stay in the code for as long as 0.9.0's lineage must replay. The fixes do not hold until the upgrade is finalized, and the job's version rises by one then.

**Tests.** `ReleasedWindowsTest` opens a cluster that 0.9.0 wrote and was killed over, finalizes it, goes on, and replays the lineage of both rules. `faults/upgrade --rolling` now starts from the real 0.9.0. It used to build a made-up next release from a patch, which is gone.
