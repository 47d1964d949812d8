# A CSV row is taken for a second header (open)

Found by a model attacking the fixes to files.

**Shows:** in a file of ten columns, two that the job ignores held `user` and `video`, which are names of fields. The whole file was refused. The fifth release applied it.

**Cause:** `CsvHeader` counts the cells of ignored columns, and with up to three known columns any two such cells suffice.

**Fix:** not attempted. It came with [the check for joined files](reports-joined-csv-misread.md).

**Test:** [bugs/files-csv-row-taken-for-header](../../bugs/files-csv-row-taken-for-header/run), which is expected to fail.
