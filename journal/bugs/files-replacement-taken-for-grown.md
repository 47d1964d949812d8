# Replacement taken for grown

Found by a model testing the running system. It is open.

**Shows:** A file is replaced by a new one that begins with all of its bytes. `ingest` takes it for the same file, and skips its first events.

**Cause (read):** path and bytes are the same as those of a file that has grown.

**Test:** `bugs/files-replacement-taken-for-grown`, which is expected to fail.
