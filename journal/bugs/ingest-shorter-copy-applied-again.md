# An older, shorter copy of a file was applied again

Found by a model testing the fixes of `ingest`.

**Showed:** after a log of 2,000 lines, a copy of its first 1,400 was applied whole, with no remark.

**Cause:** a file sought the marks of runs only up to half its own length, and the longer file's first run is longer than that.

**Fix:** it seeks them up to its whole length. `EditedFilesTest.anOlderCopyThatWasNeverSentIsRefused` shows it.

**Still open:** a copy of under half the length holds no marked run (`expectedToFailSoIsOneOfUnderHalfTheLength`). Marks of shorter starts would also refuse every new file that merely begins alike.
