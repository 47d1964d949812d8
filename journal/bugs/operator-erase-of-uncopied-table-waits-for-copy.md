# A copy that had missed changes held up every erasure

Found by a model testing feeds. It came with the fix of [a row in a paused copy](operator-erase-done-with-row-in-paused-copy.md), and was in no release.

**How it showed.** A follower with a copy was paused, or its feed was stopped. An erasure in a table that nobody copies then waited until that copy was loaded again.

**Cause.** Every copy that had missed changes counted as behind, whatever had been erased.

**Fix.** Such a copy holds an erasure up only if a row of the copy or of its table names one of the keys. A row that the erasure itself deletes from a stopped copy does not count.

**Rejected.** To wait only for copies of the named tables. The manual tells you to update other rows that have the key in a field, and the copy may have missed that update.

**Cost.** In this case the erasure scans the copy and its table.

**Test.** `FeedStartTest`, which failed without the fix.
