# A retry after `key-lifetime` is applied again (open)

Found by a model testing the core; the manual admitted it.

**Shows:** with a lifetime of 10 s, a repeat under the same `Idempotency-Key` after 15 s got 200 with a new stamp, and the row had the `add` twice.

**Cause:** by reading, `RequestLedger` forgets the key. A key that the caller chose has no date, so the owner takes it for a new one.

**Fix:** not attempted. To refuse such a retry, an owner would have to keep every key for good, or every key would need a date, as those from `newKey` have.

**Test:** [bugs/core-late-retry-applied-twice](../../bugs/core-late-retry-applied-twice/run), which is expected to fail.
