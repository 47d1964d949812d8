# `export` wrote a partly restored table, and reported success

Found by a model reading the code, and then reproduced.

**Cause.** Reads are marked stale during a restore, and `backup` is refused. An export has no such mark, and did not ask.

**Fix.** `export` fails if its job's status says that a restore has not finished. A table that the restore has replaced can still be exported.

**Left.** An account that may read only single tables gets no status, so its export is not checked. That is an [open lead](../open-leads.md).

**Cost.** One request for the status in each export.

**Test.** `BackupCommandTest.aRestoreHidesNoRowThatIsWrittenMeanwhile`, which failed before the fix.
