# After a batch in pieces, a Java client's new updates are too old

Found by a model testing the core. **Open.**

**Showed:** one batch was applied in over 120 pieces, while a Java client made plain updates and no reads. 8 of 2,006 updates ended with `OutcomeUnknownException: the request id is more than 120 epochs old`, and so did their `retry()`. Nothing was lost or applied twice. None failed when the batch fitted an epoch.

**Cause:** `UpdateCall` dates an id by the last epoch that the client heard of, and trusts that for twelve intervals. During pieces the map gives the last whole epoch, which leaps by the number of pieces at their end. `Updates.answerRetry` then takes a new id for an old one.

By reading, updates that are refused as busy during the pieces meet the same end, and keys that a node makes up get `key_expired` after 1,400 pieces.

**Fix:** none was tried. An id that is too old by its epoch could still be taken if the ledger has forgotten nothing since its birth. Checkpoints would have to record what was forgotten, and replicas that expire pages at different moments must not apply an id twice.

**Test:** [bugs/core-update-born-expired-after-pieces](../../bugs/core-update-born-expired-after-pieces) is expected to fail. It can pass by luck, if both of its clients fetch the map just as the pieces end.
