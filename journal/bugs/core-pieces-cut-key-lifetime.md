# A batch in pieces cuts `key-lifetime` short

Found by a model testing the core. **Open.**

**Showed:** with `--key-lifetime 15s`, one batch was applied in pieces for over 20 s. Updates with an `Idempotency-Key` were acknowledged late in that run, and repeated after it, within their stated lifetime. 33 of 35 were applied twice, and none when the batch fitted an epoch.
With the default of 700 s, the pieces must last about twelve minutes, and 1,400 epochs must pass within the key's life. That was not tried.

**Cause:** `RequestLedger` keeps a key until both its epochs and its batch time are over, and pieces defeat both. Each uses an epoch number, 15 to 50 a second here. Batch time stands still meanwhile, so the key is dated at the start of the run, and the first ordinary epoch makes up the whole pause at once.

By reading, any jump of batch time, such as `accept-clock`, does the same if epochs also run fast. `Slice.millisLeft` gives backups the same short time.

**Fix:** none was tried. Keys need a clock that never runs faster than real time. It must survive checkpoints, replay and restores, and still let the hashes of erased keys expire.

**Test:** [bugs/core-pieces-cut-key-lifetime](../../bugs/core-pieces-cut-key-lifetime) is expected to fail.

**An idea, not built:** date an id by the first later batch time that its ledger sees, and not by its own epoch's. A checkpoint in between would have to keep it undated, and a quiet partition would keep its ids longer.
