# A post that is split gets 409, although a part of it was applied (open)

Found by a model attacking the fixes to memory.

**Shows:** a post of 2,000 events fanned out and was split. A second caller posted at an offset inside it, and won the next epoch. The first got 409, with 522 of its events applied.

**Cause:** nothing keeps the rest of a split batch's offsets for it, and `Backlog` answers with a plain conflict also after a part has been committed.

**Fix:** tried, and not kept. The manifest kept a stream for the node that holds its split batch. With that and two other changes the script passed once, but four simulator seeds failed on liveness. It came with [split batches](engine-shuffle-outgrows-memory.md), which ended a crash.

**Test:** [bugs/memory-split-post-409-half-applied](../../bugs/memory-split-post-409-half-applied/run), which is expected to fail.
