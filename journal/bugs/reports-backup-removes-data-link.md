# `--keep` removes a `data` that is a link

Found by a model testing the operator's tools.

**Shows:** `data/` was moved to a larger disk and linked. Pruning removed the link, and no backup could be read.

**Cause:** `FolderStore.delete` deleted each parent until one was not empty, and deleting a link always succeeds.

**Fix:** it deletes only real folders. Elsewhere: two places can link to one folder, and each would take the other's data for leftovers. Behind a link, a run deletes only data that a backup of its own place wrote or lists.

**Cost:** behind a link, the data of a backup that was deleted by hand may stay.

**Test:** `BackupSeriesTest.aLinkedDataFolderStaysAndMayBeShared`.
