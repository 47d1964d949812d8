# A backup deleted the rows of a renamed destination that shared its data folder

Found by a model testing the operator's tools.

**How it showed.** `monthly/data` linked to `daily/data`, and each destination had taken a backup. After `mv monthly monthly-2026`, the next backup to `daily` deleted the other's rows, without `--keep`.

**Cause.** The note that `monthly` had left in the data folder named a path that no longer existed. So `daily` took the folder for its own alone, and all data without a backup in `daily` for leftovers.

**Fix.** A destination that writes through a link also leaves the file `linked` in the data folder. From then on the folder counts as shared, and a run deletes only data that a backup of its own destination wrote or lists. The run also looks for sharers beside its destination. The file names its folder, so a copy of that folder does not count as shared while the original exists.

**Cost.** In such a folder, the data of a backup that was deleted by hand may stay, also after the last sharer has gone.

**Left.** A copy of a destination may reuse files of its original. If the copy is moved away from the original's side, it is [not found](backup-pruning-misses-kept-backups.md) until it has taken a backup in its new place.

**Test.** `BackupSeriesTest.aPlaceKeepsTheRowsOfAnotherThatLinksToItsDataFolder` and `aRenamedPlaceKeepsTheFilesThatItReusesFromItsNeighbour`, which failed before the fix.
