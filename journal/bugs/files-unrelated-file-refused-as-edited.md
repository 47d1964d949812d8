# `ingest` refuses a new file as an edited copy (open)

Found by a model attacking the fixes to files.

**Shows:** log files that shared no line were refused, under a job that reads one column with five values. They were very small, or as long as an earlier file that had a skipped line. The fifth release applied them.

**Cause:** `Likeness` takes its marks from packed events, which lack the columns that the job ignores. A mark can be as short as four events, or one event and a number of lines.

**Fix:** not attempted. It came with [the refusal of edited files](operator-mended-file-applied-twice.md). Marks of the raw lines might end it.

**Test:** [bugs/files-unrelated-file-refused-as-edited](../../bugs/files-unrelated-file-refused-as-edited/run), which is expected to fail.
