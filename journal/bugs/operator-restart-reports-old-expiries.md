# A fault reported expiries of rows that had gone before the job took changes

Found by a model testing the operator's tools.

**Showed:** 1,000 sessions expired, and a later deploy counted the open ones by the table's changes. The count was 0. It became -189 after one node was killed, and -1000 after a restart of all.

**Cause:** an unwatched table is swept without lineage, so checkpoints, lineage and the standbys of quiet partitions keep its expired rows. Once the table was watched, the next owner reported them.

**Fix:** a deploy that starts to watch a table dates the watch in the catalog (`WatchDates`), as it does timers. A row whose deadline is no later than that is removed without a report.
The date lasts while every job watches the table, and is in backups. Replay sends no changes, so old lineage has the same digests.

**Test:** `SweptRowsTest`. **Cost:** one more entry in such a catalog. A row that only an unfired timer kept past its deadline at the deploy goes unreported, if that timer is dropped before it fires.

**Still open:** an earlier release did not record when a watch began, so one that it added has no date. A date at the upgrade would drop the true expiries that were still to be reported.
`SweptRowsTest.expectedToFailAWatchThatAnEarlierReleaseAddedReportsNoOldRow` shows it.

**Since 0.7.0:** A watch that an earlier release left undated now holds epochs until a deploy dates it. See [deploys and imports](../deploys-and-imports.md).
