# Aborted epochs shorten `key-lifetime` (open)

Found by a model testing the core.

**Shows:** with a lifetime of 60 s and deploys that aborted 67 epochs, a repeat after 38 s got a new answer, and its `add` was applied twice. Without the deploys the key lasted 61 s.

**Cause:** by reading, `Tuning` turns the lifetime into a number of epochs, and `RequestLedger` forgets a key by epoch number. An abort uses up a number and the next epoch begins at once, so numbers run faster than one an interval.

**Fix:** not attempted.

**Test:** [bugs/core-key-lifetime-cut-short](../../bugs/core-key-lifetime-cut-short/run), which is expected to fail.
