# `TT.QUERY` on a cut-off node took a pool back in time

Found by a model testing clients under faults.

**Showed:** After the pool had seen epoch 68, a node in the minority answered at epoch 27.

**Cause:** Only reads of rows asked the owner for a read lease.

**Fix:** A query says whether it needs a lease, and an owner without one refuses. Those of pools and of `seeingUpdatesOf` need it.

**Elsewhere:** `SCAN` used a session of its own, and now uses the pool's.

**Cost:** Without a quorum, the Redis port answers no queries, as it gives no rows.

**Test:** `QueryEpochsTest.anOwnerThatIsLeftAlone…`, and `StalePagesTest.onlyAPoolsQueryNeedsAReadLease`.
