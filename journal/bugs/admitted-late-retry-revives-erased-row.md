# admitted-late-retry-revives-erased-row (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/admitted-late-retry-revives-erased-row) shows it.

**An erased row comes back.** `erase` has returned. A late retry of an update from before it gets 200, and makes the row again.

**Promise:** erasure.md, in bold, "A retry of an old update does not bring an erased row back". Two sentences later it says that the marks "last only as long as the fingerprints would have". The README has no such known issue.

**Trigger:** the update has a UUID of version 4, and 1.9 million other keyed updates follow the erasure. `memory-limit=1GiB`, `key-lifetime=5s` and one partition only shorten the time. The control sends 50,000, and the retry gets 422.

**Seen:** in every run, the erased row had `strikes` 1 again.

**Cause (read):** an erasure's marks lie among the fingerprints, and `FingerprintBudget.enforce` drops them by age (core/idempotency/FingerprintBudget.java:34-46). `KnownKeys.whyExpired` then finds no mark (core/wal/KnownKeys.java:53), and takes the key for new (:61).

**Same mistake:** admitted-forgotten-key-applied-again.
