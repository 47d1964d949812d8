# A key that 0.7.0 took ahead of its date was applied twice after an erasure

Found by a model testing the fix for keys from fast clocks. It is partly fixed.

**How it showed.** 0.7.0 took an update whose UUID of version 7 was an hour ahead. After the upgrade the row was erased, and a retry brought it back.

**Cause.** 0.7.0 stored the key's fingerprint without its date. An erasure must drop such fingerprints, and the key's own time was later than that of all dropped keys.

**Fix.** An erasure that drops a key of 0.7.0 leaves a mark that says so. A row with that mark refuses a key that is dated far ahead of both batch time and the node's clock. Keys from right clocks work as before.
The keys of 0.7.0 are known by their tags. For those in its lineage, the log now tells its entries (`IdKind.UNDATED_KEY`) from later ones.

**Cost.** Such a row also refuses new keys from a clock that is far ahead, and the refusal says to set the clock right. So does any row of the partition that shares the mark's sixteen bits. The log has one more kind of id.

**What has no right answer.** Once the key's date has come, its retry looks just like a new key of that date. Only the key's fingerprint could tell them apart. But 0.7.0 did not note which keys were timed, and the fingerprint of any other key can confirm a guess of the erased row, so an erasure may keep none. The same holds once such a fingerprint, or the mark, has been dropped for lack of memory, and for a row that 0.7.0 itself erased.

**Test.** `KeysFromFastClocksTest.norDoesItIfRelease070TookTheKey`, which failed before the fix, and a case of `IdempotencyTableTest` for lineage. A script that ran 0.7.0's own nodes failed before the fix, and passed after it. `KeysFromFastClocksTest.expectedToFailAKeyThat070…` shows what is left.
