# A partition never recovers after two controllers are lost within a second (open)

Found by the simulator: seed 33779 on c9e56739. It has not been seen on real processes.

**Shows:** on five nodes, partitions are moving after several drains. The controller is lost for good while it drains. Its successor restarts 0.8 s later with a damaged checkpoint.
One partition then stays in recovery, and no epoch commits for the two minutes that the seed allows. The lost node is retired, but is never expelled. No answer is wrong.

**Cause:** not traced, and no fix has been tried. `simulator/simulate replay 33779` gives the trace.

**Test:** `SeedsTest.expectedToFailAPartitionRecoversAfterTwoControllersAreLostInASecond`.
