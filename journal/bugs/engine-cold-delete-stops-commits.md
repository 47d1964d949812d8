# Deleting a table that was larger than memory stopped all commits

Found by a model testing the engine.

**Showed:** five nodes of 1 GiB held 100,000 rows of 16 KB. After `table delete --all`, the deletes were saved, and no epoch committed again.

**Cause:** an update fetched its cold row, and that old version stayed in memory until the commit. Nothing could spill it: the evictor takes only a key's newest version, and cannot enter a partition that is being folded. `RowGrowth` aborted the epoch, and every try had the same saved updates.

**Fix:** two rules.

- A fetched row comes back as a version of the running epoch, and its stub stays behind it as the old version. So an old version that was cold stays cold, whether the row is deleted, replaced or rewritten.
- From a pressure of 0.95 on, each writer spills the rows that it has brought into memory, between two records (`WriterSpill`). Cold rows are fetched 512 KiB at a time, and no longer 256 rows at a time. Standbys and replays take the same path.

Several threads now write the spill file. So a compaction pins the records that it reads, and the file is not shortened while an extent is being taken.

**Rejected:** a tombstone straight over the stub helps only plain deletes. Spilling replaced versions writes again what the file already has, and misses the patches of rewritten rows. A cap on an epoch's updates would break the promise that the next batch sees them.

**Elsewhere:** conditional deletes, plain updates, imports, events, look-ups, timers and watched expiries all kept their rows in memory. Each has a case in the test.
The search of `table delete --where` counted cold rows and not their bytes. One reply could cover gigabytes, so the client timed out, asked again from the start, and never deleted a row. A reply now covers about 32 MiB of cold rows (`PageSearchTest`).

**Cost:** such an epoch runs at the disk's speed. A cold row that a fold only reads goes into the next delta checkpoint. An epoch's first write to a wide row adds an entry to a list.

**Tests:** `ColdWorkTest`. `TwinTest`, `ConcurrencyTest` and the simulator now let writers spill.
