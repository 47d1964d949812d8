# A voter kept its vote through a handover at SIGTERM

Found by [a model's check under faults](../third-checks-of-0.9.md#the-find).

**How it showed.** A voter handed over and ended. If its disk and two more voters' disks were emptied before `status` was healthy, the cluster refused to go on.

**Cause.** Only an operator's drain took a node out of the candidates for a vote. Release 0.9.0 left that so, because moving the vote seemed to change the voters at every step of a rolling restart. But rolling restarts use SIGUSR1, and after SIGTERM the vote moved anyway, 3 s after the node had gone.

**Fix.** A node that hands over and may not return is no candidate while five others are. Its handover ends only when its vote has moved, in every job. A node in a planned restart keeps its vote.

**Limit.** With fewer than five other nodes, nobody can take the vote. The node then ends once its copies have moved, and counts as lost. Waiting would make every stop in a cluster of five fail.

**Cost.** A vote moves after about 4 s, which is mostly within the 5 s for which a stopping node serves anyway.

**Tests.** `DrainedVoterTest`, and `NodeNeedsTest.aVoterThatStopsForGoodWaitsOnlyIfAnotherNodeCanTakeItsVote`.
