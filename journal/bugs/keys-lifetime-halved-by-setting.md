# Lifetime halved by setting

Found by a model testing the running system. It is open.

**Shows:** `commits-per-interval` is raised to 2. Keys that were used before expire in half of `key-lifetime`, so their retries are refused.

**Cause (read):** the lifetime of a key is counted in epochs, which then come twice as often.

**Test:** `bugs/keys-lifetime-halved-by-setting`, which is expected to fail.
