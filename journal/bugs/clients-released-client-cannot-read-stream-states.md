# The last release's client and command could not read what the next one stored

Found by a model testing the clients, before 0.9.0 was released.

**Showed:** once the new command had ingested a file, `ingest` of 0.8.0 failed with "a later release stored this Page in format 8". Once it had resent dead letters, `erase` failed in the Java client and the command of 0.8.0.

**Cause:** `StoredCodec` put the current format's number before every record, also before one that had not changed by a byte. Clients decode some of those records from the states of streams.
0.8.0 had the same fault towards 0.7.0, and listed it as a limit. Only `FeedPosition` had been pinned to an earlier format by hand, in both releases.

**Fix:** `StoredCodec.of` writes each value in the oldest format that holds all of it, from the oldest served client's on. The pin and its second codec are gone.
A format holds a value if the value has the same size in it, or comes back from it unchanged.

- A rule by type would have been simpler, but `FeedPosition` has gained a component that is nearly always zero, and old clients read it in every backup.
- The control log, its snapshots, the journal and lineage keep the current format, by `StoredCodec.forNodes`. Their format's number is what keeps an earlier node from using a newer data folder, and some are written in place behind a fixed head.

**Also mended:** `Update.adds()` had been deleted, and five public interfaces had gained abstract methods.

**Tests:** `GrowthTest`, and `faults/upgrade`, where the two releases' commands take turns on one file.

**Cost:** each such record is sized three times. One whose type has a new component also makes a trial trip through the older format.
