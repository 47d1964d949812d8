# An export of a table that was being filled exited with 0

Found by a model testing the operator's tools.

**How it showed.** Just after a deploy, the export of a new derived table counted 454,463 of 1,500,000 accounts, and said nothing.

**Cause.** A snapshot had no stale mark. Only backups asked for unfinished walks.

**Fix.** A snapshot fetches its epoch's unfinished tables when it is pinned, and refuses to scan them. `withSnapshot`, and so `export`, waits up to a minute. Erasures, restores and the loading of copies scan `asItStands()`, since they need the rows that are there. See [when a table is whole](../when-a-table-is-whole.md).

**Cost.** One more request for each snapshot. The export of a paused table with work due, or of a lagging copy, needs `--as-it-stands`.

**Test.** `UnfinishedTablesTest` in the system tests.
