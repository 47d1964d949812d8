# Replacement taken for grown

Found by a model testing the running system. It is open.

**Shows:** A file is replaced by a new one that begins with all of its bytes. `ingest` takes it for the same file, and skips its first events.

**Cause (read):** path and bytes are the same as those of a file that has grown.

**Why it stays:** the file's inode or birth time would tell this case apart, but `rsync`, `mv` and most downloads also replace a grown file by a new one with the same start. The two cases leave the same state, so any rule gets one of them wrong, and the manual promises that a grown file goes on.

**Test:** `bugs/files-replacement-taken-for-grown`, which is expected to fail.
