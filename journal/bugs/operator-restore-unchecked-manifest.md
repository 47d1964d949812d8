# One flipped bit in backup.json doubled events

Found by a model testing the operator's tools.

**Showed:** a stream was restored at offset 1000 in place of 5000.

**Cause:** the manifest had no checksum, and missing or disagreeing files were accepted.

**Fix:** the manifest has a checksum of every file and of itself, and all are checked before the cluster is touched. In format 2, offsets, tables and sources are compared with the files that repeat them.
Its parameters, and streams without checksums, have no second copy and cannot be checked.

**Tests:** `BackupDamageTest` flips every bit.
**Cost:** backup and restore each read the files once more.
