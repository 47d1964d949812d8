# A second try on standard input doubled the committed part

Found by a model testing the commands that read and write files.

**Shows:** `ingest -` was interrupted after some batches. Running it again applied those twice.

**Cause:** each run has a new stream, and a killed run cannot print the name by which to go on.

**Fix:** a run of several batches lists its stream under its first event before it sends, and takes it off the list at its end (`UnfinishedInputs`). An input with a listed first event is refused, and the refusal names the stream. That costs two small commits for such a run.

**Rejected:** going on without asking, since two equal inputs that run at once would then count as one. Listing runs of one batch too: they commit whole or not at all, and many equal small runs at once are ordinary.

**Test:** `LateInputTest.aFile`.
