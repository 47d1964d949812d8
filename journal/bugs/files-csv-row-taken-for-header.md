# A CSV row was taken for a second header

Found by a model attacking the fixes to files.

**Showed:** in a file of ten columns, two that the job ignores held `user` and `video`, which are names of fields. The whole file was refused. The fifth release applied it.

**Cause:** [the check for joined files](reports-joined-csv-misread.md) counted the cells that name fields, and asked nothing else.

**Fix:** a valid event is a header only if it has the first header's very names, or if all that the job reads of it is text and some of that is a column's name.
An invalid one is a bad line, and no header, if it holds a number or a date and has names only in ignored columns.

**Test:** `EventFileTest.valuesThatNameFieldsMakeNoHeader`. **Cost:** none.
