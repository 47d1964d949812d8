# A voter keeps its vote through a handover at SIGTERM (open)

Found by [a model's check under faults](../third-checks-of-0.9.md#the-find).

**Shows:** a voter hands over and ends. If its disk and two more voters' disks are emptied before `status` is healthy, the cluster refuses to go on.

**It is no regression.** In 0.8.0 such a node kept its vote too, and P1 said to wait for a healthy `status`. Only a draft of 0.9.0's manual said that nothing on the disk was still needed.

**Why it stays.** The handover could wait until a spare node has the vote. That would change the voters at every step of a rolling restart, which no check under faults has covered, and five nodes have no spare. `drain` does move the vote.

**Test:** `DrainedVoterTest`, which is expected to fail.
