# Part of file applied twice

Found by a model testing the running system. It is open.

**Shows:** You `ingest` a part of an ingested file under a new path, or append a file's own lines to it. Those events count twice. So do those of an appended file that has grown since, or that 0.7.0 took and that over 16 new lines precede.

**Cause (read):** a stream remembers hashes of its whole file, and not of each line. A part cannot be told from events that merely repeat.

**Test:** `bugs/files-part-of-file-applied-twice`, which is expected to fail.
