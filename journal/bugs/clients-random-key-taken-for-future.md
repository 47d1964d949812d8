# A random key was refused as a ULID from the future

Found by a model testing the fix for [keys from fast clocks](clients-fast-clock-uuid7-applied-twice.md).

**Showed:** About one in 170 keys of 26 hexadecimal digits got 400. 0.7.0 took them all.

**Cause:** Owners refused every key that was dated ahead, and 26 characters can read as a ULID by chance.

**Fix:** Such an *early key* is taken. Its log entry carries the key's date (`IdLife`), and its fingerprint stays until that date is past, through checkpoints, backups and erasures.
That also covers right clocks while batch time lags. A key of hexadecimal digits alone no longer counts as a ULID, so none is refused as too old either.

Rejected: a narrower window of dates, which leaves both faults at its edges. Keeping the key's whole answer, since an erasure waits for answers.

**What has no right answer:** a ULID that is dated after 2100 counts as a key without a time, so its retry is applied again once its fingerprint has gone. A quarter of all random keys in that alphabet read as such a ULID, and so do order numbers. As early keys they would fill their memory for good, and then be refused. They would also outlast an erasure, although an order number can be guessed.

**Cost:** Early keys can hold half of the fingerprints' memory until their dates, and further ones are then refused. An erasure leaves their fingerprints, without the row's tag.

**Test:** `KeysFromFastClocksTest`, `TimedKeyTest`.
