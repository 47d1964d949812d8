# A partition that was never written stayed short of copies

Found by the simulator, before 0.9.0 was released: seed 2002826 on b8f86b2f7, and seed 3001685 on 76b54bacd. 0.8.0 does not have it.

**Showed:** after a node's restart, `status` said for good that a partition was short of three whole copies, or that one was moving. The second case also kept a drain from ending. Nothing was lost, and the first write to the partition would have ended it.

**Cause:** a node now serves before it has verified its files, and until then it says at the start of a term that its copy is not in sync. The owner's repair later makes that copy count. But an owner repairs no partition whose head is 0, since there is nothing to copy and no epoch for a base. Before, every disk held such a partition whole, so the case could not arise. With thousands of partitions and few keys, any restart of a node with files left to verify could have met it.

**Fix:** a copy of a partition whose head is 0 is in sync at once. It has no files to verify, so R13 holds as before.

**Test:** `UnwrittenPartitionsTest`. Without the fix, 28 of its 64 partitions stay short of copies.
