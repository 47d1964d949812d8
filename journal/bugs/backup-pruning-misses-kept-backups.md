# Pruning deleted the rows of backups that it did not see

Found by a model reading the backup code, and then reproduced.

**Shows:** a backup lost its rows in four cases. It had been moved into a subfolder. Its place had been copied with a `data` link, and the copy was pruned. Its place linked to the `data` folder of another place, which was pruned. Or a link such as `latest` pointed to it, and that dangling link then stopped all pruning.

**Cause:** pruning looked only at the backups that lay directly in its own place.

**Fix:** `KeptBackups` searches subfolders, and keeps the target of a link. `restore` and `extract` look for the data above a subfolder. A link to a deleted neighbour is ignored. Any other dangling link still stops pruning, since its disk may not be mounted.

A run deletes nothing if its data folder may be shared (`DataSharers`). The signs are a link at or in `data`, or a note that another place has left there. With `--keep` the run takes its backup and then fails, and says to link the whole destination. Refusing the backup itself would leave scheduled runs with none.

**What failed first:** up to 0.8.0 a run tried to list the sharers, by their notes and by a search of the neighbouring folders, and kept what they needed. A copy of a link leaves no trace in the original, so a copy in any other folder still lost its rows. We had rejected the present rule because `--keep` would free nothing. That weighed disk space against a backup, and a link to the whole destination does the same job.

**Cost:** one small file in `data/`, and a listing of each subfolder.

**Test:** `BackupSeriesTest`. `norDoesACopyThatHasTakenNoBackup` has the copy in another folder.
