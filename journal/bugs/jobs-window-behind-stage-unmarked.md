# A window behind a stage that was catching up was not marked

Found by a model testing jobs and feeds.

**How it showed.** After a long step of the watermark, a window showed 98,314 of 500,000 records, unmarked.

**Cause.** The search for the tables behind a stage ended at the window's panes, since the window's table is written through a timer.

**Fix.** `Downstream` follows timers and waiting records too. See [when a table is whole](../when-a-table-is-whole.md).

**Cost.** More reads are marked while a stage catches up.

**Test.** `WholeTablesTest`.
