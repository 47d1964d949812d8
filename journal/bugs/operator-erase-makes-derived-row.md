# An erasure's own delete made a row with the key

Found by a model testing the operator's tools.

**Showed:** `erase` said that the key was kept nowhere, while a table of closed accounts had just gained it.

**Cause:** other tables were searched before the deletes, and the deletes were repeated only once.

**Fix:** it deletes until the named rows and their letters stay away, which takes a pass for each table in a chain of changes at most, and only then searches. Expired rows that are yet to be reported are found too.

**Tests:** `EraseCommandTest`.
**Cost:** each pass scans the dead letters, the waiting records, and watched tables that expire.
