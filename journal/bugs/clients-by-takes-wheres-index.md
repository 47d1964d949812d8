# `by` used the index of the `where`

Found by a model testing the clients.

**Showed:** `by=email:ann@example.com&where=team:blue` got 400 once the team had over 1,000 rows. A `by` on a field without an index passed if some `where` had one.

**Cause:** `Query.by` put its test last and set a flag, and the lookup took the first test that had an index.

**Fix:** `by` puts its test first, and only that test's index may then answer. A query with several `where` tests tries each of their indexes before it scans. Keeping the test in a component of its own would have changed a public record.

**Cost:** One read for each crowded index that is tried.

**Test:** `HistoryAndIndexJobsTest.aCrowdedValueIsRefusedByTheIndexAndFoundByAScan`.
