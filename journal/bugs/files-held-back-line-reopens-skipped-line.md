# A skipped line above a half-written one counted twice

Found by a model testing the running system.

**Cause:** the growth of the held-back line was taken for that of the skipped one.

**Fix:** a skipped line is read again only if it ended the input (`EditedFilesTest`).
