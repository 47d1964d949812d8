# A skipped last line that was resent as advised counted twice

Found by a model testing the commands that read files.

**Shows:** a later run with the right option went back to bad lines below the last event. For bad lines above it, such a run said that all events were committed.

**Cause:** the stream remembered only the line of its last event.

**Fix:** it now remembers the skipped lines below too (`Skips`), unless the last was half written and has grown since. A run that can read skipped lines sends the new lines, and then fails until it is given `--assume-same` (`SkippedLines`). Applying the lines was rejected, since the manual tells users to send them from another file. The cost: each run on a file with skipped lines parses the whole file.

A run with `--stream` whose new lines are all bad cannot store a state, because its offset must count events. It says that a later run will read those lines again.

**Test:** `EditedFilesTest.aRunThatCanReadSkippedLines…` and `aLineThatWasSkippedWhileHalfWritten…`. A case of `IngestCommandTest` had asserted the wrong behaviour, and now asserts that of the manual.
