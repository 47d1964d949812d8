# A read as of a past time denied a row that had since expired

Found by a model testing the clients.

**How it showed.** After all nodes had been stopped for 23 s, reads as of a time when a row existed gave 404, unmarked, for 3 s.

**Cause.** Reads miss a row from its deadline on, but a burst of expiries is recorded over up to 64 epochs. Without a later change, the read took the present, missing row for the past one. Only followers were told of the unrecorded expiries.

**Fix.** If the row is missing and its last change left it there, `RowPast` answers from that change. The history is also marked stale until the expiries are in. See [when a table is whole](../when-a-table-is-whole.md).

**Cost.** Reads of histories are marked during such a burst.

**Test.** `HistoryTest.aRowKeepsItsPastWhileABurstOfExpiriesIsRecorded`, and `WholeTablesTest` for the mark.
