# A key that 0.7.0 took ahead of its date was applied twice after an erasure

Found by a model testing the fix for keys from fast clocks.

**How it showed.** 0.7.0 took an update whose UUID of version 7 was an hour ahead. After the upgrade the row was erased, and a retry brought it back.

**Cause.** 0.7.0 stored the key's fingerprint without its date. An erasure must drop such fingerprints, and the key's own time was later than that of all dropped keys.

**Fix.** An erasure that drops a key of 0.7.0 leaves a mark that says so. A row with that mark refuses a key that is dated far ahead of both batch time and the node's clock. Keys from right clocks work as before.
The keys of 0.7.0 are known by their tags. For those in its lineage, the log now tells its entries (`IdKind.UNDATED_KEY`) from later ones.

**Cost.** Such a row also refuses new keys from a clock that is far ahead, and the refusal says to set the clock right. So does any row of the partition that shares the mark's sixteen bits. The log has one more kind of id.

**Later.** This page once said that the retry looks just like a new key when its date has come, and that an erasure may keep nothing of a fingerprint. That was wrong: [a mark of 16 bits](../life-of-a-key.md#erasures) is enough to refuse the retry.
What earlier releases have already dropped stays lost.

**Test.** `KeysFromFastClocksTest.norDoesItIfRelease070TookTheKey`, which failed before the fix, and a case of `IdempotencyTableTest` for lineage. A script that ran 0.7.0's own nodes failed before the fix, and passed after it. `KeysFromFastClocksTest.aKeyThat070TookEarly…` covers the later fix.
