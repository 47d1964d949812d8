# A key from `client.newKey()` was refused on a named job's table

Found by a model testing the clients.

**Showed:** The update got `OTHER_CLUSTER`.

**Cause:** The key names the id and an epoch of the job that made it, and each job has its own.

**Fix:** The key's random part is a UUID of version 7, and the cluster's other jobs treat the key as a timed one. The client first checks that the key's maker is a present job of this cluster. A key of another cluster or of a removed job stays refused, since a restore may have brought its update along without the key. So does a key that 0.7.0 made for another job, which has no time.

**Elsewhere:** a named job's key works on the tables of `main` in the same way.

**Cost:** An update with a named job's key, on another job's table, fetches the map first.

**Test:** `ClientsAcrossJobsTest.aKeyOfAnyJobProtectsAnUpdateInAnyOther`.
