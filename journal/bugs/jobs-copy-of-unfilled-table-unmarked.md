# The copy of a table that was being filled was not marked

Found by a model testing jobs and feeds.

**How it showed.** A follower's copy gave 334,254 of 1,200,000, unmarked, for 9 s after the table itself had turned stale.

**Cause.** A walk listed only the tables that the job's own folds write. So the log in which the table is published was never unfinished.

**Fix.** All marks come from one graph, `Downstream`, which includes logs, histories and indexes. See [when a table is whole](../when-a-table-is-whole.md).

**Cost.** More reads are marked during a walk.

**Test.** `WholeTablesTest`.
