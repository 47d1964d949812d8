# One account could spoil another's stream

Found by a model testing the running system.

**Showed:** An account with `ingest` posted at the next offset of another sender's stream. That sender's next events were refused.

**Cause:** A stream had no owner.

**Fix:** A stream's first account commits with its first batch, and backups keep it. A node refuses another account's new offsets, also those of a batch that it took before that commit.
An admin may send all the same, and the streams of a removed account are free again.

Rejected: separate streams for each account. A sender that changed its account would then apply its whole stream twice.

**Elsewhere:** Another account could also say that a stream had finished, so that the watermark left it behind. Nodes now ignore that.

**Cost:** Two accounts can no longer take turns on one stream. A name that nobody has used, or a stream of 0.7.0, goes to whoever sends to it first.

**Test:** `StreamOwnersTest`, `RightsAcrossJobsTest`.
