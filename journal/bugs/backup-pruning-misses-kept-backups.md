# Pruning deleted the rows of backups that it did not see

Found by a model reading the backup code, and then reproduced.

**Shows:** a backup lost its rows in four cases. It had been moved into a subfolder. Its place had been copied with a `data` link, and the copy was pruned. Its place linked to the `data` folder of another place, which was pruned. Or a link such as `latest` pointed to it, and that dangling link then stopped all pruning.

**Cause:** pruning looked only at the backups that lay directly in its own place.

**Fix:** `KeptBackups` searches subfolders, and keeps the target of a link. Each place leaves its path in its data folder (`DataSharers`), so that places which share the folder keep each other's data. `restore` and `extract` look for the data above a subfolder. A link to a deleted neighbour is ignored. Any other dangling link still stops pruning, since its disk may not be mounted.

**What has no fix:** a copy of a link leaves no trace in the original. So a run looks for such copies in the folder that holds its place, which costs one listing of that folder. `norDoesACopyBesideItThatHasTakenNoBackup` failed before that. A copy anywhere else leaves all that the run can see just as if there were no copy, and `--keep` must then delete the rows. That lasts until the copy has taken a backup of its own. Never pruning a linked folder was rejected, because `--keep` would then free nothing.

**Cost:** one small file in `data/`, and a listing of each subfolder.

**Test:** four cases of `BackupSeriesTest`.
