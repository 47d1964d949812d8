# A skipped last line that was resent as advised counted twice

Found by a model testing the commands that read files.

**Shows:** a later run with the right option went back to bad lines below the last event. For bad lines above it, such a run said that all events were committed.

**Cause:** the stream remembered only the line of its last event.

**Fix:** it now remembers the skipped lines below too (`Skips`), unless the last was half written and has grown since. A run that can read skipped lines sends the new lines, and then fails until it is given `--assume-same` (`SkippedLines`). Applying the lines was rejected, since the manual tells users to send them from another file. The cost: each run on a file with skipped lines parses the whole file.

A run with `--stream` whose new lines are all bad cannot store a state in its stream, whose offset must count events. It stores the state in a second stream, `NAME#skipped-lines` (`StreamNotes`), to which only those may send who may send to the first. That costs one more stream, and one more question in each run. `aNamedStreamRemembersLinesThatWereSkippedWithoutAnEvent` failed before this fix. A name of over 242 bytes leaves no room for the second one, and the run then says that its lines will be read again.

**What has no right answer:** in each of these cases, two histories leave the same file and the same state. One needs the lines sent, and the other needs them left out. A refusal would stop the first, which worked in 0.7.0.

- No line of the file was an event. The next run is either a second try with the right options, or follows a resend of the lines. The first run says that they will be read again.
- 0.7.0 skipped the lines, and the file is then edited and given `--same-as`. That release stored only a length and a hash of all that it read, and after an edit those mark no line. So a line below the last event may be new or skipped.
- 0.7.0 read an unended CSV row under `--stream`. It stored the same state whether it held the row back, or skipped it under `--finished`.

**Test:** `EditedFilesTest.aRunThatCanReadSkippedLines…` and `aLineThatWasSkippedWhileHalfWritten…`. A case of `IngestCommandTest` had asserted the wrong behaviour, and now asserts that of the manual.
