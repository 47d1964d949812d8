# A copy kept expired rows for a minute

Found by a model testing jobs and feeds.

**How it showed.** Ten seconds after a table had lost 200 keys, its copy had 151, unmarked.

**Cause.** An expiry was published only when the sweeper reached the row.

**Fix.** An `ExpiryQueue` finds a published table's rows in the epoch in which they expire. An epoch takes twice as many as the busiest epoch wrote. If some are left, as after an outage, it marks itself as unfinished in the output's head, and the pump joins that epoch with the next. Marking the upstream's reads stale was rejected, because they are right, and look-ups in the copy would still see a part.

**Cost.** 16 bytes on the owner for each expiring row of a published table, and one test in each write of an expiring row.

**Elsewhere.** A published copy that is loading marks its epochs in the same way, so a copy of a copy never shows a part.

**Test.** `PublishedTableTest` and `WholeEpochsTest`.
