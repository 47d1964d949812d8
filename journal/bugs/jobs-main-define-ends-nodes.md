# A refused deploy of `main` ended the controller's node

Found by a model testing the faults that the manual admitted.

**How it showed.** `job deploy` of a jar whose `define` called `System.exit` failed, and one node had ended.

**Cause.** Only named jobs tried a jar in a process of its own.

**Fix.** `main` uses the same `TrialGuard`. A `define` that passes its trial, and exits or runs out of heap only on a node, now [throws](jobs-main-fold-ends-nodes.md), so the version counts as one that cannot load.

**Cost.** A deploy of `main` starts one JVM.

**Elsewhere.** Restores and rollbacks take the same path. The job in a node's own settings gets no trial, but cannot call `exit` either.

**Tests.** `GreedyJobTest.theDeployIsRefused` and `FatalCodeTest.aJobWhoseDefineDoesSoIsRefused`.
