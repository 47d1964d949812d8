# Replacement taken for grown

Found by a model testing the running system.

**Shows:** A file was replaced by a new one that began with all of its bytes. `ingest --apply-whole` took it for the same file, and skipped its first events.

**Cause:** path and bytes are the same as those of a file that has grown, and the flag was ignored on such a file.

**Fix:** the flag is refused on a grown file that needs no flag, and the refusal names `--stream`. Without the flag, [no program can tell the two apart](../when-two-files-are-the-same.md).

**Test:** `EditedFilesTest.aFileThatIsRewrittenInPlaceWithTheSameFirstBytesHasGrown`.
