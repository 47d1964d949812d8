# A header that was joined to a row was skipped with it

Found by a model testing the operator's tools.

**Showed:** two CSV files with other columns were joined, and the first lacked its last line end. With `--skip-bad-lines` the long line was left out, and the second file's rows were read into the wrong fields.

**Cause:** [a later header](files-joined-header-skipped.md) was looked for only from a line's first cell.

**Fix:** a row with more cells than the header stops the file if its end is as wide as the header and names fields, unless that end is the same header again.
A name at the end of the row's own last cell counts only after a number. A first version took `Android, tablet` for a header with `id`, as a model attacking it found (`anUnquotedCommaInTheLastCellMakesOneBadLine`).

**Tests:** the last four inputs of `EventFileTest.joinedFilesWithOtherColumns…`, and `theSameHeaderOnARowWithoutItsEndMakesOneBadLine`.

**Cost:** a bad row of that shape stops the file, also under `--skip-bad-lines`.
