# admitted-late-retry-revives-erased-row

Found by a model testing 0.9.0, whose code the line numbers name.

**An erased row comes back.** `erase` has returned. A late retry of an update from before it gets 200, and makes the row again.

**Promise:** erasure.md, in bold, "A retry of an old update does not bring an erased row back". Two sentences later it says that the marks "last only as long as the fingerprints would have". The README has no such known issue.

**Trigger:** the update has a UUID of version 4, and 1.9 million other keyed updates follow the erasure. `memory-limit=1GiB`, `key-lifetime=5s` and one partition only shorten the time. The control sends 50,000, and the retry gets 422.

**Seen:** in every run, the erased row had `strikes` 1 again.

**Cause (read):** an erasure's marks lie among the fingerprints, and `FingerprintBudget.enforce` drops them by age (core/idempotency/FingerprintBudget.java:34-46). `KnownKeys.whyExpired` then finds no mark (core/wal/KnownKeys.java:53), and takes the key for new (:61).

**Same mistake:** admitted-forgotten-key-applied-again.

**A second way,** which the script did not try: the key is forgotten *before* the erasure. The erasure then finds no fingerprint, and leaves no mark at all. So keeping the marks for good would not have been enough.

**Fix:** the mark of the row stays for good, and an erasure leaves it whenever the partition has forgotten any key. Once a partition has forgotten keys, a key without a time cannot make a marked row that is missing. [The store's page](../a-store-for-keys.md#erased-rows) has the options.

**Same mistake, also fixed:** a key whose time was out of range counted as having none, and so could be applied twice. That was a UUID of version 7 or a ULID dated before 2010, and a ULID dated after 2100. A base that was being written during an erasure could lack both a fingerprint and its mark.

**Cost:** 27 bytes for each erased row, and 65,536 marks in a partition at most. One in 65,536 of a partition's new rows shares each mark, and cannot be made by an update under a key without a time.

**Limit:** once the row has been made anew, a forgotten key is [applied again](admitted-forgotten-key-applied-again.md), as for any row. A Java client of 0.9.0 sends no time for a key dated before 2010.

**Tests:** `LateRetriesTest.itDoesNotBringAnErasedRowBackOnceItsKeyIsForgotten`, `KeysFromFastClocksTest.aUlidThatIsDatedAfter2100…`, `TimedKeyTest`, and `FingerprintsTest.aBaseHasEachKeyOrItsMark…`. The mutants are `forget-an-erased-row` and `erase-without-a-mark`.
