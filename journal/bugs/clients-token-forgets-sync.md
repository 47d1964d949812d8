# A session's token lost its `sync()` in other jobs

Found by a model testing the clients.

**Showed:** 17 of 40 reads through `client.session(session.token())` lacked an update from before the sync.

**Cause:** The token did not carry the owed sync.

**Fix:** Two marks in the token's filter. One says that a job owes a sync. The other, in the part of `main`, says so of every job without a part, so it covers jobs that the client has not heard of. The token keeps its length and version, and 0.7.0 reads the marks as harmless keys.

Rejected: a new version, which clients of 0.7.0 refuse. A part for each job, which needs a current directory and makes tokens longer.

**Elsewhere:** the HTTP header and `TT.SESSION` use the same code.

**Cost:** The token of a session that has synced has six more bits set, so a little more often another row waits. A nearly full filter may cause one needless sync in each job that the session has not used.

**Test:** `OwedSyncTest`, and `ClientsAcrossJobsTest.afterASyncInOneJob…`.
