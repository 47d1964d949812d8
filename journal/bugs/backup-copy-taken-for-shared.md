# `--keep` failed in the copy that its own refusal had advised

Found by a model testing backups.

**Shows:** a destination with a linked `data` was copied with `cp -rL`. Once the original was deleted, every `--keep` in the copy failed.

**Cause:** the note `linked` came along. It names its folder, and a folder that is gone may have been moved here with its sharers.

**Fix:** a backup deletes the note when it names another folder that exists, which proves a copy. The refusal also says to delete the note in the copy, in case the original goes first.

**Test:** `BackupSeriesTest.aRenamedPlaceKeepsTheFilesThatItReusesFromItsNeighbour`.
