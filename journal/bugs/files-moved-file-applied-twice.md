# A renamed file counted twice if its first line had been skipped

Found by a model testing the commands that read files.

**Shows:** with the right `--encoding`, the skipped line became the first event, and the file passed for a new one.

**Cause:** the stream was listed only under its first good event.

**Fix:** the [search for whole files](files-appended-file-applied-twice.md) finds it. The text of a bad line depends on the encoding, so a file with skipped lines also matches by its bytes, or by unique first and last events at the right distance.

**Test:** `EditedFilesTest.aCopyIsKnownAlthoughItsSkippedFirstLineIsNowAnEvent`.
