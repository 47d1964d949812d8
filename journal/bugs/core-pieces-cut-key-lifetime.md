# A batch in pieces cuts `key-lifetime` short

Found by a model testing the core.

**Showed:** with `--key-lifetime 15s`, one batch was applied in pieces for over 20 s. Updates with an `Idempotency-Key` were acknowledged late in that run, and repeated after it, within their stated lifetime. 33 of 35 were applied twice, and none when the batch fitted an epoch.
With the default of 700 s, the pieces must last about twelve minutes, and 1,400 epochs must pass within the key's life. That was not tried.

**Cause:** `RequestLedger` keeps a key until both its epochs and its batch time are over, and pieces defeat both. Each uses an epoch number, 15 to 50 a second here. Batch time stands still meanwhile, so the key is dated at the start of the run, and the first ordinary epoch makes up the whole pause at once.

By reading, any jump of batch time, such as `accept-clock`, does the same if epochs also run fast. `Slice.millisLeft` gives backups the same short time.

**Fix:** an epoch ages request ids only if it can be read, and its tick came a beat or more after that of the last one that did. The controller judges this by its monotonic clock, and puts a `Discount` before any commit that passes over other numbers.
The control state keeps those gaps (`UncountedEpochs`). Owners, standbys, replays and backups all subtract them. Lineage and checkpoints are as they were, and old control records hold no `Discount`, so nothing that an earlier release forgot comes back to life.

| considered, not built | why not |
| --- | --- |
| Date a key by the first later batch time | With rows that expire the pause is made up slowly, and a later `accept-clock` would still cut the life short. It does nothing for [new ids that look old](core-update-born-expired-after-pieces.md). |
| Each node's own monotonic clock | Every load would start all lives anew, so hashes of erased keys might never go. |
| Leave out only partial epochs | The whole epochs between runs of pieces do not wait for the beat either. |

**Tests:** `IdsThroughPiecesTest`, with `accept-clock`, a restart of all and a backup's listing, and `UncountedEpochsTest`. On real processes, the case above then applied 0 of 32 twice.

**Cost:** the control state has format 8, and messages between nodes version 8. Ids stay in memory for longer by the time that pieces take, as they do while one epoch is slow.

**Limit:** the state keeps the last 2,048 gaps, which is more than the default lifetime can span. A key with a longer lifetime that outlives so many has only batch time to make up for the older ones.
