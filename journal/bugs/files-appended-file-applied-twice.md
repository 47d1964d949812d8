# After `cat b >> a`, the events of b counted twice

Found by a model testing the commands that read files.

**Shows:** both files had been ingested, and `a` passed for a file that had grown.

**Cause:** a file was recognised only by its path and its first event.

**Fix:** each source keeps a paged list of its files' first events (`FirstEvents`). A run looks for those among its new lines, and compares a rolling hash of the lines with the hash that the other stream keeps (`HeldFiles`). An exact match of the whole file is refused. A file whose events all have one text is not looked for, since every repeat of that event would match. Listing all streams was rejected, because it needs the read right, which a sender may lack.

The costs: up to three more waits for an epoch in a run, and 24 bytes of temporary file for each line. Parts of files, and files that 0.7.0 took, have [a page of their own](files-part-of-file-applied-twice.md).

**Test:** `EditedFilesTest.theWholeOfAnIngestedFileIsRefusedAnywhereInAnother`, `eventsThatMerelyRepeatNeedNoFlag` and `FileHistoriesTest`.
