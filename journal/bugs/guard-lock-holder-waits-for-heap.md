# A record that held a lock waited 30 s for heap

Found by a model together with [the turns of filters](guard-crowded-out-filters-become-letters.md). The heap's guard had brought this bug.

**How it showed.** Each fold took scratch memory, then a lock of the job's, and then more memory. A batch of 24 such records had not committed after two minutes.

**Cause.** `HeapQueue` lets a record wait up to 30 s while other records that hold much heap are running. Those records counted as running although they waited for the lock, so they could not end and free their memory.

**Fix.** A waiting record checks every 50 ms whether all running records wait for a lock that its thread holds. If so, it gives way at once. `HeapTurns.whileCrowdedOut` runs it again until it fits or is alone.

**Left.** The check sees only a lock whose owner is the waiting thread. A record that blocks the others through a semaphore or a chain of locks may still wait 30 s. That is an [open lead](../open-leads.md).

**Cost.** A look at the running records' threads every 50 ms, only while a record waits for heap.

**Test.** The case `locked` of `GreedyJobTest.recordsThatFitOnlyOneAtATimeAreAllFolded`, which was seen to fail first.
