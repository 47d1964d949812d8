# Calls to a job that was made anew failed with "the client is closed"

Found by a model testing the clients.

**Showed:** After `job remove` and a new deploy, an open client's first query, listing or read of an output failed so.

**Cause:** Only reads of rows and updates chose their job again.

**Fix:** All of these calls now go through the session, which chooses again.

**Elsewhere:** a producer or a client of the removed job must not go on, since its streams have gone. Its refusal now says that the job has been removed.

**Cost:** None.

**Test:** `ClientsAcrossJobsTest.oldClientsGoOnWithAJobThatIsMadeAnew…`.
