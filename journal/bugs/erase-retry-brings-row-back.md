# A late retry brought an erased row back

Found by a model that looked for wrong results which the known issues omit.

**Showed:** An update under `case-17`, an erasure of its row, and a retry after `key-lifetime`. The retry was applied, also in a cluster that was restored from a later backup.

**Cause:** A fingerprint could confirm a guess of the erased row's key, so the erasure dropped it. Only a key with a time was still refused.

**Fix:** The erasure leaves a mark for each fingerprint that it drops. See [the life of a key](../life-of-a-key.md#erasures).

**Cost:** Marks take the memory of the fingerprints that they replace. A few new keys of an erased row are refused.

**Test:** `LateRetriesTest.itDoesNotBringAnErasedRowBack…`, `LateRetriesOnClusterTest` and `PendingErasureTest`.
