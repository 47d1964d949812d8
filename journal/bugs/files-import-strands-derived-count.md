# An imported derived table counted expired rows for good

Found by a model testing imports.

**Shows:** a table with a TTL and a count of its live rows were both imported from a backup. A row that had expired since was left out, and the count stayed too high.

**Cause:** the count came with the row in it, and no expiry was ever reported. This began when `import` started to [keep deadlines](files-import-ignores-deadlines.md).

**Fix:** both orders are refused (`ImportedExpiries`). `--no-changes` takes no file with an expired row. An import also notes its earliest deadline in a stream's state, and once that has passed, a table that may derive from it needs `--ignore-expiries`. That includes the tables of a job that has a copy. The refusals name the ways that give right counts.

**Rejected:** loading such a row as expired and unreported, as `restore` does. A restore holds the reports back until all tables are loaded, and separate imports cannot. If the base comes first, the derived table's import replaces what the report has done. If it comes last, running it again reports each expiry twice.

**Test:** `ImportedExpiriesTest`.
