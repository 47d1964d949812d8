# A key that 0.7.0 took ahead of its date is applied twice after an erasure

Found by a model testing the fix for keys from fast clocks. It is open.

**How it shows.** 0.7.0 takes an update whose UUID of version 7 is an hour ahead. After the upgrade the row is erased, and a retry brings it back.

**Cause.** 0.7.0 stored the key's fingerprint without its date. An erasure must drop such fingerprints, and the key's own time has not yet passed.

**Test.** `bugs/keys-early-key-of-070-applied-twice`, which is expected to fail.
