# A failure to look at a file is taken for its absence

Found by a model searching for the cause of [operator-backup-deletes-earlier-backup](operator-backup-deletes-earlier-backup.md) elsewhere.

**Shows:** only read. After one failed `stat`, `follow` would ignore its cursor file, `cluster start` would found a cluster over one that exists or replace its secrets, a node would pass over the mark of `dev`, and a voter would delete a folder whose promise was damaged.

**Cause:** `Files.exists` and its like answer false on any error.

**Fix:** those places ask `Presence`, or `Files.notExists`, which is true only of a proven absence. The journal and the checkpoints were sound, since `FileDisk` lists and opens files and passes every error on. The calls that remain only choose a message, or precede a call that fails by itself.

**Cost:** none.

**Test:** `DataFolderTest.aFailureToLookIsNotTakenForAMissingFile`.
