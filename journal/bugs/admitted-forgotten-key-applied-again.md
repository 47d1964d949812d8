# admitted-forgotten-key-applied-again (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/admitted-forgotten-key-applied-again) shows it.

**Applied twice.** A late retry of an acknowledged add, under a UUID of version 4, gets 200 and is applied again.

**Promise:** README, "An acknowledged event or update … is applied exactly once", with no condition and no known issue; the brief, "applied exactly once, even under retries". guarantees.md and http.md do state the limit: such a retry "counts as a new update". The caller has passed `key_lifetime_s`.

**Trigger:** the retry comes after the node has dropped the key's fingerprint. `memory-limit=1GiB`, `key-lifetime=5s` and one partition only shorten the time. The control sends 50,000 other updates, and the retry gets 422.

**Seen:** in 2 of 2 runs, after 1.9 million other keyed updates and under 40 s, `strikes` was 2. The answer had `keys_known_since`, and is otherwise that of a first try.

**Cause (read):** `FingerprintBudget.enforce` drops the oldest fingerprints (core/idempotency/FingerprintBudget.java:34-46), and `KnownKeys.whyExpired` takes any unknown key without a time for new (core/wal/KnownKeys.java:61). journal/life-of-a-key.md shows that the only other choice is to refuse such keys.

**Same mistake:** `TT.UPDATE` and `withKey` (read), and admitted-late-retry-revives-erased-row. The Python sample in redis.md makes keys of version 4.

**Still open.** The new store of keys [does not end it](../a-store-for-keys.md#keys-without-a-time), and no store can while it takes such keys for ever. An erased row no longer comes back, a key whose time is out of range is refused, and the manual's examples now make keys with a time.
