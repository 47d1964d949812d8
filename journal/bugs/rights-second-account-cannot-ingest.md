# A second account could not `ingest` into a source

Found by a model reading the change that gave streams owners. No release had it.

**Cause:** `ingest` lists a source's files in streams that all accounts share. Those went to the first account that used them.

**Fix:** those streams have no owner. Each file's own stream still has one.

**Test:** `AccountsTest`.
