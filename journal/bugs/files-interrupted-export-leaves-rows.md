# An interrupted export left its rows in a `.partial` file

Found by a model testing the commands that read files.

**Shows:** each Ctrl-C left a file, which no later export deleted.

**Cause:** a signal runs no `finally`, and each run took a new name.

**Fix:** `PartialFile` is deleted when the process exits, and is locked while it is written. The next export to that name deletes the unlocked ones, which a kill has left. It costs one listing of the folder.

**Test:** `RowCommandsTest.anExportDeletesWhatAKilledOneLeft…`.
