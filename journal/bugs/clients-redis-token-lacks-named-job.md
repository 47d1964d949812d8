# After a reconnect, the token of `TT.SESSION` lacked updates in a named job

Found by a model testing the clients.

**Showed:** 15 of 20 HTTP reads with that token gave the row from before the update.

**Cause:** The command waited only for the connection to catch up in `main`.

**Fix:** It catches up in every job whose tables the account may use. It waits three intervals at most for the named jobs, and only once, so that a job that is down stops no other. If one has not caught up, the token owes the named jobs a sync.

Rejected: always owing that sync, since every pool that merged such a token would wait for it.

**Cost:** A connection's first `TT.SESSION` may take three intervals.

**Test:** `ClientsAcrossJobsTest.theTokenOfANewRedisConnection…` and `aJobThatIsDown…`.
