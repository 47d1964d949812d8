# Erasing viewer 42 let a late retry on video 42 apply twice

Found by a model testing erasures.

**Showed:** After the erasure, a repeat of an add to the video got 200 in place of `key_expired`.

**Cause:** An erasure finds fingerprints by their `RowTag`, which hashed the key without the table.

**Fix:** The tag's low half also depends on the table's name. The number would not do, since a restore changes it. The high half still gives the partition. The stored layout is the same, and format 7 keeps 0.7.0 from opening such data.

An erasure still drops the key's tags from 0.7.0, since they may be the erased row's, and the marks of 0.7.0's erasures still count for every table. Since 0.9.0 each dropped key [leaves a mark](erase-retry-brings-row-back.md), so its retry is still refused.

**Elsewhere:** the erasure also waited for the other table's request ids, and made its timed keys expire early. Both went by the same tag. No erasure can name a dropped table, so each also drops the key's fingerprints in those.

**Cost:** One hash of the table's name for each keyed update.

**Test:** `LateRetriesTest.anErasureOfTheSameKeyInAnotherTableLeavesItRefused`, and `IdempotencyTableTest.anErasureTakesItsKey…`.
