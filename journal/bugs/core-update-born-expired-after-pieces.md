# After a batch in pieces, a Java client's new updates are too old

Found by a model testing the core.

**Showed:** one batch was applied in over 120 pieces, while a Java client made plain updates and no reads. 8 of 2,006 updates ended with `OutcomeUnknownException: the request id is more than 120 epochs old`, and so did their `retry()`. Nothing was lost or applied twice. None failed when the batch fitted an epoch.

**Cause:** `UpdateCall` dates an id by the last epoch that the client heard of, and trusts that for twelve intervals. During pieces the map gives the last whole epoch, which leaps by the number of pieces at their end. `Updates.answerRetry` then takes a new id for an old one.

By reading, updates that are refused as busy during the pieces meet the same end, and keys that a node makes up get `key_expired` after 1,400 pieces.

**Fix:** pieces and aborted epochs [no longer age an id](core-pieces-cut-key-lifetime.md). The test of an id's age and the ledger's expiry use one count, which never goes back, so an id that may have been forgotten is never taken. Clients need no change.

**Test:** `IdsThroughPiecesTest`. On real processes, 0 of 3,103 updates then failed across about 200 pieces.
