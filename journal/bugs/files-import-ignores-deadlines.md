# `extract` and `import` revived expired rows

Found by a model testing the commands that read and write files.

**Shows:** a ban that had expired since the backup came back, with a whole new TTL.

**Cause:** `import` skipped `expires_ms`, because the only form that carries a deadline made no changes.

**Fix:** a row keeps its deadline, or is left out if that has passed (`ImportedDeadlines`). A deadline written below -1 marks the row as a change. No release wrote such a value, so old lineage replays as before, and no stage is added. `--restart-lifetimes` gives the old behaviour.

**Test:** `DerivedRowsTest.anImportedRowExpiresWhenItsLineSays` and `ImportedChangesTest.aRowThatKeepsItsDeadlineCanBeAChange`.
