# While a post is committed in pieces, other streams wait (open)

Found by a model attacking the fixes to memory.

**Shows:** a post of 12,000 events fanned out and was split. One event of another stream waited 36 epochs, and got 504. Reads were stale meanwhile.

**Cause:** `Allowances` admits only the oldest range while batches are split, and each piece has the arrival time of its batch.

**Fix:** tried, and not kept. A range's age counted from its stream's last commit. With that and two other changes the script passed once, but four simulator seeds failed on liveness. It came with [split batches](engine-shuffle-outgrows-memory.md), which ended a crash.

**Test:** [bugs/memory-split-post-starves-streams](../../bugs/memory-split-post-starves-streams/run), which is expected to fail.
