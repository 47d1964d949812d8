# `import` of a backup's file brought expired rows back

Found by a model reading the fixes to backups.

**Showed:** a table had 2 rows, and about 8,600 expiries still to report. Importing its file from the backup gave 8,606 rows a new lifetime.

**Cause:** the file holds such rows so that a restore reports them. Only the batch time in `backup.json` told them from the others, and `import` reads one file or a pipe.

**Fix:** the backup marks those lines with `"expired": true`, by the rule that `--restart-lifetimes` uses. `import` leaves them out, and says how many.
Reading the manifest beside the file would have failed for a copy or a pipe.

**Test:** `RestartLifetimesTest`. **Cost:** backups have format 4. No release wrote format 3, whose files lack the mark.
