# A session took another job's epoch, and an idle client an old schema

Found by a model reading and testing the client.

**Showed:** An epoch from `client.job(NAME).send`, given to a session of `main`, made its reads in `main` wait for that number, and did nothing for its reads in the named job. `client.table` kept the old order of fields after a table was made anew.

**Cause:** Only producers that were found by their source's name counted as mixing epochs. And a client hears of a deploy only in the answers to its calls.

**Fix:** Any events for a named job count as mixing, so `advanceTo` then syncs each job before its next read. `client.table` fetches the map, once an interval at most.

**No bug (read):** a named job's session takes any bare number as an epoch of its own job. `Session.advanceTo` and the manual ask for just that, and a number carries nothing by which to check it.

**Cost:** That sync, in a client that sends to named jobs. One round trip an interval in `client.table`.

**Test:** `ReadsPropertyTest`, `ClientsAcrossJobsTest`, `ReadTest.anIdleClientsSchemaFollowsADeploy`.
