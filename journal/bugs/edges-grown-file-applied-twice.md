# A growing file was applied whole at every run

Found by a model testing edge cases.

**Showed:** two runs that should have added 10 lines added 2,235 events, while a longer file with the same start was known.

**Cause:** a standard start had one stream for a length, and an offset cannot go back. So the shorter file was never recorded.

**Fix:** files with the same first row share a list, with one stream for each place. The lengths that the fifth release left are still read. Such a file also shares most of its lines with the longer one, so its first run is [refused](operator-mended-file-applied-twice.md) until `--apply-whole` is given. After that it adds only its new lines.

**Test:** `IngestCommandTest.growthIsRecognisedBeside…` and `aFileThatTheFifthReleaseSent…`.

**Cost:** a new file uses up to five streams, where it used two, and waits for two more round trips of about an epoch each. A run reads the whole list, which is long only if many files have the very same first row.
