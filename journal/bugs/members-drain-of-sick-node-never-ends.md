# A node that had dropped out of a job never became drained

Found by a model testing changes of membership.

**How it showed.** A bad sector kept one node out of a named job, which repaired itself. `drain` of that node never returned, and `status` gave no reason.

**Cause.** A node was drained only if every job listed it as `drained`. Only the node's own process can ask a job for that.

**Fix.** A job also does without a node that is no member of it, once the job has all its copies and the node is no voter there. That is safe because the process now [joins as draining](operator-drained-nodes-take-new-jobs-rows.md) if it ever returns. See [who decides that a machine is needed](../who-needs-a-machine.md).

**Cost.** None was seen.

**Test.** `NodeNeedsTest.aNodeThatHasDroppedOutOfAJobIsDrainedOnceThatJobHasReplacedItsCopiesAndItsVote`.
