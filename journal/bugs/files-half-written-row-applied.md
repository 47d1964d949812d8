# A half-written last CSV row was applied

Found by a model testing the commands that read and write files.

**Shows:** a writer had flushed `ann,12` of the row `ann,1234`. `ingest` counted 12, and exited with 0.

**Cause:** without `--stream`, a last row without a line end always counted as whole.

**Fix:** such a row is held back while the file has writers (`Writers`): a process holds it open for writing, or it changes within two seconds. The question is asked only at the end of a file whose last row has no end, so other files pay nothing.

**Rejected:** refusing every unended row, since many programs write finished files so. A read lease would also show the writers of other users, but only the file's owner may take one, and breaking it sends a signal that ends the process.

**Limit:** a writer on another machine, or of another user, that pauses within a row for over two seconds leaves just what a finished file leaves. The next run refuses the file, because the row has grown. `--stream` always holds the row back.

**Test:** `EditedFilesTest.anUnendedRowWaitsWhileTheFileIsOpenForWriting` and `orWhileItChanges`.
