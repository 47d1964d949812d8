# An output's page ignored the session token

Found by a model testing the clients.

**Showed:** With the token of an update, 10 of 10 pages had an epoch before that update.

**Cause:** Outputs were read outside the session, from any epoch.

**Fix:** A page is one of the session's reads. It takes its least epoch, its owed sync and its deadline from there, and moves the session on. It waits for all of the session's updates in the job, since any may have made a record.

**Elsewhere:** a page that is pipelined behind a write sees that write too.

**Cost:** A page that follows an update waits for that update's epoch. Over HTTP, the owners have 5 s to answer, where they had 10 s.

**Test:** `ClientsAcrossJobsTest.anOutputsPageOverHttpHasTheEpochOfItsTokensUpdate`.
