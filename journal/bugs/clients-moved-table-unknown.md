# A client's first call to a table that had moved failed

Found by a model testing the clients.

**Showed:** Reads, queries and updates got "unknown table", and posts were refused, once for each old client.

**Cause:** The job was chosen once, by the old map.

**Fix:** A session chooses again if the job that refused has lost the table. A node's ports must know whose epochs they pass on, so they fetch the map before they choose, if their node has a newer catalog.

**Elsewhere:** reads of outputs choose again too.

**Cost:** One comparison for each request at a port.

**Test:** `ClientsAcrossJobsTest.theFirstCallOfEveryOldClient…`.
