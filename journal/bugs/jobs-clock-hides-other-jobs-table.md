# A watermark table of `main` hid another job's table

Found by a model testing named jobs.

**How it showed.** `main` had a source `watch` in event time, and another job had a table `watch_time`. Reads of that table found no rows, and a delete deleted nothing.

**Cause.** Several jobs may have watermark tables of one name, so the check for taken names left them all out. But clients look for a table in `main` first.

**Fix.** The names of `main`'s watermark tables count as taken, whichever job comes first. Sending clients to the other job was rejected, since a backup or a restore of `main` would then reach the wrong table.

**Cost.** None.

**Still open.** A clash that 0.7.0 has let in stays, also through a restore. Requests for that table must name the job.

**Test.** `ChangingAJobTest.noTableMayShareItsNameWithAWatermarkOfMain`.
