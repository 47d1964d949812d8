# A read as of a past time denied a row that had since expired

Found by a model testing jobs and feeds.

**How it showed.** After a stop during which 200,000 rows expired, reads as of an earlier time said for 6 s that there had been no row.

**Cause.** Reads miss a row from its deadline on, but a burst of expiries is recorded over up to 64 epochs. Without a later change, the read took the present, missing row for the past one. Only followers were told of the unrecorded expiries.

**Fix.** If the row is missing and its last change left it there, `RowPast` answers from that change. The history is also marked stale until the expiries are in. See [when a table is whole](../when-a-table-is-whole.md).

**Cost.** Reads of histories are marked during such a burst.

**Test.** `HistoryTest.aRowKeepsItsPastWhileABurstOfExpiriesIsRecorded`, and `WholeTablesTest` for the mark.
