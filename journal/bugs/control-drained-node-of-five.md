# A drained node of five keeps its seat

Found by reading, and then shown on real processes.

**Shows:** one node of five was drained, stopped and retired. Two of the other four then lost their disks, and the control log refused to go on: three of its five seats were gone.

**Cause:** there are always five seats, and no node was free to take this one. The promises hold on five or more nodes, and `status` said that four were too few. But the manual called the removal of any drained node "no failure".

**Change:** at first `drain` and the manual only said that such a node keeps its seat. Now a drain that leaves fewer than five nodes is refused, and a voter is never called `drained`. `DrainedVoterTest` has both.

**Not done:** a group of four seats would keep every record through two lost disks. It could not go on if those two machines were gone for good, unless a regroup also seated spares, and that changes the rules on which its safety rests.
