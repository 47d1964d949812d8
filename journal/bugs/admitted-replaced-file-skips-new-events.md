# A new file at an old path lost its first events

Found by a model testing the limits that the manual admits.

**Shows:** three batches were each moved to `batch.csv`, and each began with the lines of the one before. `ingest` counted 3 of their 7 events, and exited with 0.

**Cause:** the path and the bytes alone decided that a file had grown. [We had argued](../when-two-files-are-the-same.md) that a new inode proves nothing, since `rsync` delivers a grown file as a new one. That is true, but it is a reason to ask, and not to skip.

**Fix:** a stream remembers its file's inode and birth time. A file that differs in either, and begins with the old bytes, is refused until `--same-as` or `--apply-whole` decides. The inode alone is too little, because a new file often gets that of a deleted one. The device is left out, since its number may change at a mount.

**A wrong first try** compared the inode also after `--same-as` had moved the stream to a copy. The untouched original then looked replaced, and a repeated `--apply-whole` applied it twice.

**Cost:** 16 bytes in the stream's state, in format 9. They are written only once the upgrade is finalized, because 0.9.0 could not read them. A log that `rsync` delivers now needs `--same-as` or `--stream` on each run.

**Limit:** a file that is overwritten in place keeps its inode and birth time, and still counts as grown. A stream of 0.9.0 learns its inode with its next events.

**Test:** `EditedFilesTest.aFileThatReplacesAnotherAndBeginsWithItIsRefusedUntilTheUserDecides`.

**A fault of the fix.** An independent check delivered a log by rename whose new lines repeated earlier ones. The first refusal named `--same-as`, the second `--apply-whole`, and the two were barred together, so the whole log was applied again. They now go together (`EditedFilesTest.oneWhoseNewLinesRepeatEarlierOnesTakesBothFlags`).
