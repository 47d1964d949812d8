# A node failed when it read a stored batch at an epoch that it no longer held

Found by a model running the simulator. It has not been tried on real processes.

**Showed:** on 5a0222aa, seeds 6690, 8751, 10476, 58441 and 88238 ended with an uncaught `GoneException` in a worker. No answer was wrong.

**Causes:** `PieceTask` reads the batch's rows at the newest committed epoch.

- A node that was held up, and passed over meanwhile, learnt of later commits. One worker freed old versions before another had come to the read of the aborted epoch.
- In seed 58441 an accepted replay had put the partition's head above the committed epoch. The next owner loaded that checkpoint, and so held no earlier epoch.

**Fix:** an overtaken read gives no blocks, which its aborted epoch never looks at. The rows are read at the head if that is the later epoch. Neither costs anything.

**Test:** `OvertakenPieceTest` fails without the first. The second has no scripted test; seed 58441 passes on 5a0222aa with that change alone.
