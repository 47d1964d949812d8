# Seeds timed out while the scrub kept its pace

Found by a model that ran 1,500 seeds. The fault was in the simulator's check, and the product did not change.

**How it showed.** On commit cfb39775, seeds 945 and 1297 failed with `has not ended a whole pass of its scrub`.

**Cause.** After bit rot, a seed waits for each node to end the pass under way and one whole pass more. It allowed 120 s for that, whatever there was to read. Both seeds drew a bulk rate near the lowest, and their clients went on writing during the wait. The scrub never stood still:

| seed, node | promised pace | measured pace | files when the last pass began | that pass read | both passes ended after |
| --- | --- | --- | --- | --- | --- |
| 945, n0 | 3.06 kB/s | 2.9 kB/s | about 600 kB | about 440 kB | about 195 s |
| 1297, n6 | 2.12 kB/s | 2.1 kB/s | about 320 kB | about 245 kB | about 185 s |

With a patience of 600 s and no other change, both seeds passed every check.

**Fix.** `ScrubPasses` gives each pass a time at which it is due: the rest of 10 s, and the time for the bytes that it has read at the promised pace, plus a quarter and a second. Those bytes count only up to the size of the files that the pass began with. After the 120 s, the wait goes on only if no pass has ever been overdue. It still demands the same two passes under the same load. Both seeds pass on cfb39775 with this check.

**A first fix was too loose.** It counted all bytes on the drive, of which a pass reads about three quarters, so a scrub at 60% of its pace could pass. It also forgot a late pass that had ended. A model found both by reading the check.

**Rejected.** A longer patience would excuse a scrub that is too slow. Unbounded credit for each byte read would excuse a pass that chases growing files for ever. Stopping the clients first would no longer test the scrub beside writes.

**Tests.** `SlowScrubTest` has the case, which takes more than 120 s. It also shows that a scrub at half the promised pace fails the run, that a late pass is remembered, and that one which stands still fails it after 120 s, as before.
