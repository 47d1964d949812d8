# A file that had grown was applied whole again once it was mended

Found by a model attacking the fixes to files.

**Showed:** a file was sent, grew, and was sent again. Its skipped lines were then mended in place, and all of it was applied a second time, with no remark.

**Cause:** a file left [its marks](operator-mended-file-applied-twice.md) only when it began a stream, so they described only its first length.

**Fix:** every run that goes on with a longer file leaves them too.

**Test:** `EditedFilesTest.aFileThatHasGrownIsKnownAtItsNewLength`.

**Cost:** such a run waits about an epoch more. It uses two more streams when the file has grown by about a fifth, and one each time if it has skipped lines.
