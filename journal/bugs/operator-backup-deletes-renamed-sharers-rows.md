# A backup deleted the rows of a renamed destination that shared its data folder

Found by a model testing the operator's tools.

**How it showed.** `monthly/data` linked to `daily/data`, and each destination had taken a backup. After `mv monthly monthly-2026`, the next backup to `daily` deleted the other's rows, without `--keep`.

**Cause.** The note that `monthly` had left in the data folder named a path that no longer existed. So `daily` took the folder for its own alone, and all data without a backup in `daily` for leftovers.

**Fix.** A destination that writes through a link also leaves the file `linked` in the data folder. From then on the folder counts as shared, and [no run deletes anything in it](backup-pruning-misses-kept-backups.md). The file names its folder, so a copy of that folder does not count as shared while the original exists.

**Cost.** Once the last sharer has gone, the operator must delete that file. The failure of `--keep` names it.

**Test.** `BackupSeriesTest.aPlaceKeepsTheRowsOfAnotherThatLinksToItsDataFolder` and `aRenamedPlaceKeepsTheFilesThatItReusesFromItsNeighbour`, which failed before the fix.
