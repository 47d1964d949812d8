# An appended file still counted twice

Found by a model testing the running system.

**Cause:** its byte-order mark was a part of the hash of its first line.

**Fix:** the hash leaves the mark out (`EditedFilesTest`). Three other cases concern [parts of files](files-part-of-file-applied-twice.md).
