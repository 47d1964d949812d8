# A replaced node counted as a copy again, and its partitions stayed short of copies

Found by the simulator, when a change of the beat gave seed 1791 another course.

**Showed:** a fenced node was drained, so its history was to be copied to its temporary replicas. It was let back in a second later, before that repair had begun. Its partitions then stayed short of three copies for good.

**Cause:** the pairs of absentee and temporary replica were only hidden while the absentee was being replaced. They came back when it was fit again, which called the repair off. The node itself had seen its claims end, and looks for new ones only after a new term, so it never caught up.

**Fix:** the decision to replace a node deletes its pairs.

**Test:** `PlannerTest.aReplacedNodeDoesNotCountAsACopyAgainWhenItReturnsBeforeTheRepair`.
