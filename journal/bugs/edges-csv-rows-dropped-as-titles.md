# A CSV file's first rows were dropped as titles

Found by a model testing edge cases.

**Showed:** of two joined files, the second with one more column, only the second was applied, with exit code 0.

**Cause:** the header was the line with the most known fields among the first 20.

**Fix:** it is the first line that names the required fields or any two, unless a fuller header follows at once. The later header is then refused. A line above the header that would be a valid event is a bad line, which covers a first file without a header.

**Test:** `EventFileTest.joinedFilesWithOtherColumns…` and `rowsAreNotTakenForTitles…`.

**Cost:** a title that fills two cells and is a valid event needs `--skip-bad-lines`.
