# A joined file's header was skipped as a bad line

Found by a model attacking the fixes to files.

**Showed:** `user,cents` and its rows were joined to a file that began `user,age`. With `--skip-bad-lines` that line was left out, and the ages were added as cents.

**Cause:** a later line counted as a header only if it named two fields, and most of those that it could.

**Fix:** a line that is no event, and is as wide as the header, also stops the file if a column that the job reads holds its own name, or if it names any field and all its cells are words.
A header that names no field at all cannot be told from a bad row, and is still named as one.
Where the job reads only text, `user,city` is also a valid event of a user called `user`. Refusing it would stop real logs, so it is applied, with a remark.

**Tests:** `EventFileTest.joinedFilesWithOtherColumns…`, `aBadRowWithOneValue…` and `anEventThatMayBeAHeader…`.

**Cost:** a bad row of that shape stops the file, also under `--skip-bad-lines`.
