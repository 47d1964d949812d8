# Producers did not find a source that had moved to a named job

Found by a model testing the clients.

**Showed:** `client.producer` and `client.position` got "the current job does not read this source".

**Cause:** The catalog of `main` keeps the sources that it no longer reads, and the client took those for its own.

**Fix:** A source that only a named job reads is that job's. `client.source` follows the same rule, or field numbers from the old schema would have filled the new job's batch. `ownSource` gives the old one, for dead letters and for closing streams. A new producer first tries for a current map. Clients inside a node never follow a source, so that a late Kafka reader cannot feed another job.

**Cost:** One round trip for each new producer.

**Test:** `ClientsAcrossJobsTest.theFirstCallOfEveryOldClient…`.
