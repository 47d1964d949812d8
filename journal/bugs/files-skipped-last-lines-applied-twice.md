# A skipped last line that was resent as advised counted twice

Found by a model testing the commands that read files.

**Shows:** a later run with the right option went back to bad lines below the last event. For bad lines above it, such a run said that all events were committed.

**Cause:** the stream remembered only the line of its last event.

**Fix:** it now remembers the skipped lines below too (`Skips`), unless the last was half written and has grown since. A run that can read skipped lines sends the new lines, and then fails until it is given `--assume-same` (`SkippedLines`). Applying the lines was rejected, since the manual tells users to send them from another file. The cost: each run on a file with skipped lines parses the whole file.

A run with `--stream` whose new lines are all bad cannot store a state in its stream, whose offset must count events. It stores the state in a second stream, `NAME#skipped-lines` (`StreamNotes`), to which only those may send who may send to the first. That costs one more stream, and one more question in each run. `aNamedStreamRemembersLinesThatWereSkippedWithoutAnEvent` failed before this fix. A name of over 242 bytes leaves no room for the second one, so `--skip-bad-lines` is refused with it.

**The cases that 0.8.0 left:** in each of them, two histories leave the same file and the same state. One needs the lines sent, and the other needs them left out. 0.8.0 sent them, so as not to stop the first. That was a guess, and now the run is refused until the user says which it is.

- No line of the file was an event. Such a run now commits a state too. A later run that can read the lines takes `--assume-same` if they have been sent, or `--apply-whole` if not. The file is listed only by its path, so that its lines can be sent from another path without a flag.
- 0.7.0 skipped the lines, and the file is then edited. That release stored only a length and a hash of all that it read, and after an edit those mark no line. The run needs `--assume-same`.
- 0.7.0 read an unended CSV row under `--stream`. It stored the same state whether it held the row back, or skipped it under `--finished`. The run needs `--assume-same`. `SkippedLinesTest` had asserted that it goes on.
- The file of a named stream was edited in its skipped last lines. The run compared only the events, found them equal, and sent all skipped lines. It now needs `--assume-same`, as `--same-as` did.

**Test:** `EditedFilesTest.aRunThatCanReadSkippedLines…`, `aLineThatWasSkippedWhileHalfWritten…`, `soDoesAStreamThatHasNoEventYet`, `aFileThatWasWhollySkipped…` and `aNamedStreamsSkippedLastLinesOutlastAnEdit`. A case of `IngestCommandTest` had asserted the wrong behaviour, and now asserts that of the manual.
