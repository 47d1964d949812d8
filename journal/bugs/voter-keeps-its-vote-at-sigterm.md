# A voter kept its vote through a handover at SIGTERM

Found by [a model's check under faults](../third-checks-of-0.9.md#the-find).

**How it showed.** A voter handed over and ended. If its disk and two more voters' disks were emptied before `status` was healthy, the cluster refused to go on.

**Cause.** Only an operator's drain took a node out of the candidates for a vote. Release 0.9.0 left that so, because moving the vote seemed to change the voters at every step of a rolling restart. But rolling restarts use SIGUSR1, and after SIGTERM the vote moved anyway, 3 s after the node had gone.

**Fix.** A node that hands over and may not return is no candidate while five others are. Its handover ends only when its vote has moved, in every job. A node in a planned restart keeps its vote.

**Limit.** With fewer than five other nodes, nobody can take the vote. The node then ends once its copies have moved, and counts as lost. Waiting would make every stop in a cluster of five fail.

**Later.** A model testing this fix stopped three voters of seven nodes. Only four nodes stayed, so no vote moved, and all three exited with 0 and ended the quorum. A voter now has not handed over unless three voters stay, so such nodes exit with 1 at their limit. The two free nodes still do not take the votes.

The first fix also took the controller out of the candidates at once. It could then lose its vote, and with it the lead, before it had passed the lead on between two epochs. `RollingRestartTest` showed a stale read. A controller that hands over now stays a candidate while it leads.

**Cost.** A vote moves after about 4 s, which is mostly within the 5 s for which a stopping node serves anyway.

**Tests.** `DrainedVoterTest`, and `NodeNeedsTest.aVoterThatStopsForGoodWaitsOnlyIfAnotherNodeCanTakeItsVote`.
