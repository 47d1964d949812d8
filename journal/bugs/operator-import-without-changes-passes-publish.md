# A running `import --no-changes` missed the copies of its table

Found by a model testing the running system.

**How it showed.** A deploy published a table during such an import. The copy lacked the later rows, and its reads were fresh.

**Cause.** Such rows made no change at all. Only the command refused a published table, and only as it started.

**Fix.** The rows are published, and are still no change for the job's own steps. The command's refusal is gone. Refusing the batches on the nodes was rejected, since it would leave half an import.

**Cost.** One record in `TABLE_feed` for each such row that differs.

**Test.** `PublishedTableTest.anImportWithoutChangesReachesTheCopiesAlone`.
