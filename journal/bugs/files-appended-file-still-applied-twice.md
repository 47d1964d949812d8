# An appended file still counted twice

Found by a model testing the running system.

**Cause:** its byte-order mark was a part of the hash of its first line.

**Fix:** the hash leaves the mark out (`EditedFilesTest`). [Three other cases](files-appended-file-applied-twice.md) are open.
