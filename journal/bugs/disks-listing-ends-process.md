# An error while listing a folder ended the process

Found by reading.

**How it showed.** It was not seen on real processes. A disk that failed in the middle of a listing would have stopped the node for good, where any other failure of the disk is waited out.

**Cause.** The stream of `Files.list` throws `UncheckedIOException`, and the callers of `CheckedFile.list` and `FileDisk.list` handle only `IOException`.

**Fix.** Both throw the cause.

**Tests.** None: the default file system cannot be made to fail there from inside a test.

**Cost.** None.
