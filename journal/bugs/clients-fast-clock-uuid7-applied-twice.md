# An add with a key from a fast clock was applied twice

Found by a model testing the clients.

**Showed:** The key was dated an hour ahead. Once its fingerprint had been dropped, a retry counted as new.

**Cause:** A key passes as new if it is dated after all that has been forgotten, and nothing bounded that date.

**Fix:** An owner refuses a new key that is dated further ahead than the rule allows for. It compares with the later of batch time and its own clock, since batch time stands still in an idle cluster. A ULID after the year 2100 counts as a key without a time, since a long order number can look like one.

Rejected: keeping such a key until its date, which lets one sender hold memory and erasures for years. Comparing with batch time alone, which refuses every right clock after all machines have been down. So while batch time lags by more than the allowed lead, a timed key is still protected only by its fingerprint.

**Cost:** A sender whose clock is over five minutes ahead can use no timed keys.

**Test:** `KeysFromFastClocksTest`.
