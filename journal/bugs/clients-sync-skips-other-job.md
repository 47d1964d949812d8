# After `sync()`, a read in another job lacked acknowledged updates

Found by a model testing the clients.

**Showed:** `session.sync()` and then `session.through(job).get(…)` gave an epoch before another client's update.

**Cause:** Only the path for tables of another job than the view's made up the sync.

**Fix:** Each job's position has an `OwedSync`, and every kind of read passes through one function that settles it. A debt arises only when a sync succeeds, and reads that wait at one time share one sync. A Redis pool incurs none, since each connection catches up in each job by itself. With the old counter, every new connection would have held up the pool's reads.

**Elsewhere:** `getAll`, `read`, `readEachAsync`, queries and `catchUpAsync` share the fix. `advanceTo` took the epoch of a producer that `client.producer` had found in a named job for an epoch of `main`. A client that has given out such a producer now owes every job a sync instead. A bare number from `client.job(NAME)` must still go through that job, as the manual says.

**Cost:** A few small objects for each read and update.

**Test:** `ClientsAcrossJobsTest.afterASyncInOneJob…` and `theEpochOfAProducer…`, and `OwedSyncTest`.
