# `ingest` refused a new file as an edited copy

Found by a model attacking the fixes to files.

**Showed:** log files that shared no line were refused, under a job that reads one column with five values. They were very small, or as long as an earlier file that had a skipped line. The fifth release applied them.

**Cause:** [the marks of a file](operator-mended-file-applied-twice.md) came from packed events, which lack the columns that the job ignores. A mark could be as short as four events, or one event and a number of lines.

**Fix:** marks come from whole lines, without their quotes, separators and spaces. In a file whose first lines repeat, a run leaves a mark only if its line changes 24 times.
A file with skipped lines leaves a hash of its other lines, in 32 groups, with the groups that had a bad line left out.

A file of 4 KiB or more that the fifth release registered, and then never sent, is still refused until `--apply-whole` is given. That release kept only a length, so such a file cannot be told from one that was sent and then edited near its end.

**Test:** `EditedFilesTest`. **Cost:** each line is hashed. A file that is converted between CSV and JSON Lines is a new file.
