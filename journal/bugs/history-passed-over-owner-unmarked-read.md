# The batched read path never looked at the lease

Found by a model testing histories of requests under faults.

**Showed:** with one link cut, a plain `HGET` of a passed-over owner gave the value from before its account's acknowledged update.

**Cause:** `PlainReads` had its own copy of the test for an account's reads, which lacked the lease.

**Fix:** every read path asks `Reads.vouches`, before it takes the view. A read is also stale once its node stops vouching, however long the interval is. See [the expelled owner](history-expelled-owner-unmarked-read.md).

**Tests:** `FormerOwnerTest` sends its read through both paths.

**Cost:** one more reading of the clock for a batch of reads.
