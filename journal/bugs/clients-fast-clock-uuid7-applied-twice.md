# An add with a key from a fast clock was applied twice

Found by a model testing the clients.

**Showed:** The key was dated an hour ahead. Once its fingerprint had been dropped, a retry counted as new. So did a key from a right clock while batch time lagged.

**Cause:** A key passes as new if it is dated after all that has been forgotten, and a fingerprint had the date of the key's use.

**Fix:** The fingerprint of a key that is dated ahead of batch time [stays until that date is past](clients-random-key-taken-for-future.md).

Rejected: refusing such keys, which refused random keys too, and could not cover a lag of batch time.

**Test:** `KeysFromFastClocksTest`.
