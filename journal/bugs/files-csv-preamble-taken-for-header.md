# A CSV title line is taken for the header (open)

Found by a model attacking the fixes to files.

**Shows:** a title line began with `User`, which names the source's key, and the whole file was refused. The fifth release applied it.

**Cause:** `CsvHeader` takes the first line that names the required fields, unless a fuller header is the very next line.

**Fix:** not attempted. It came with [the fix for rows that were dropped as titles](edges-csv-rows-dropped-as-titles.md).

**Test:** [bugs/files-csv-preamble-taken-for-header](../../bugs/files-csv-preamble-taken-for-header/run), which is expected to fail.
