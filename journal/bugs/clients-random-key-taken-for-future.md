# Some plain idempotency keys of 26 characters get 400, as "dated ahead"

Found by a model testing the running system. It is open.

**Shows:** An idempotency key has 26 characters, and happens to read as a ULID from before 2100 that is dated ahead. The update is refused.

**Cause (read):** client/TimedKey.java, `millisOf`, takes any such text for a ULID, and core/wal/KnownKeys.java, `whyTooEarly`, refuses dates up to 2100. That covers the keys from about `01N` to `03Q`, so every order number of 26 digits that starts with 02 or 03.

**Test:** `bugs/clients-random-key-taken-for-future`, which is expected to fail.
