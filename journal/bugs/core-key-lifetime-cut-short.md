# Aborted epochs shortened `key-lifetime`

Found by a model testing the core.

**Showed:** with a lifetime of 60 s and deploys that aborted 67 epochs, a repeat after 38 s got a new answer, and its `add` was applied twice. Without the deploys the key lasted 61 s.

**Cause:** `Tuning` turns the lifetime into a number of epochs, and `RequestLedger` forgot a key by epoch number alone. An abort uses up a number and the next epoch begins at once, so numbers ran faster than one an interval.

**Fix:** a key also stays until batch time has gone on by its lifetime, and by the twentieth that batch time may gain. Checkpoints keep that time, and a backup states the time that is really left.

**Test:** `RequestLedgerTest`.

**Cost:** request ids stay a twentieth longer, and up to twice as long while the clocks are behind batch time. A checkpoint has 48 more bytes for each page of ids. Those of earlier releases have none, and their keys go by epochs alone.
