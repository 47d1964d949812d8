# `drain` said "drained" while the node held a needed copy

Found by a model testing the core.

**How it showed.** A machine died while a drain made its last moves, and `drain` returned at once. The operator removed the node, a second machine died, and 126 of 4,096 partitions were lost. A change of controller gave the same false answer.

**Cause.** The moves under way were known only to the controller's memory, and it forgot a move as soon as any node in it was lost. `retire` and SIGTERM asked only whether the node was in a trio. A drained node also kept its seat in the control log, so its removal and two failures could take three of the five copies of that log.

**Fix.** `Moves`, a part of the control state, lists for each partition the nodes that have left its trio since it was last complete. It follows from the terms. `ClusterState.needsCopyOn` answers for `drain`, `retire` and SIGTERM, and `movesAsPlanned` for `healthy`. A node that an operator drains is no candidate for a seat while five others are, and is `draining` until its seat has moved. The control state has format 4. An older one does not say who has left a trio, so every node counts as needed by a partition that is not complete.

**Other ways.** Calling a node drained only while all partitions are complete needs no new state. But any unrelated repair would then hold up a drain, and a new controller would still take planned moves for lost copies.

**Tests.** `NeededCopiesTest` and `ClusterStateTest`. The simulator has a new fault, which empties a disk as soon as status calls its node drained, and does not count that among the two losses.

**Cost.** SIGTERM now waits for the new heirs to be whole, so with much data it takes the whole `handover-limit`. The drain of a voter takes at least 3 s. A machine that has fallen silent can be retired only once it is expelled or its copies are replaced.
