# A backup left out the waiting records of a table called `replaced`

Found by a model testing the clients.

**Showed:** a restored cluster lacked 30 of 100 events that had been waiting for event time. With a table called `output`, every backup failed.

**Cause:** such records wait in `TABLE:held:STAGE`, which then starts with a prefix that marks a replaced table, or an output's log.

**Fix:** a prefix does not count where `:held:` begins at its colon (`Catalog.hasPrefix`). No stored name changes.

**Test:** `CatalogNamesTest`, and both cases on real processes.

**Cost:** none.
