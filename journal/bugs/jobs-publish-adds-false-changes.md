# `publish` gave the job's own steps more changes

Found by a model testing jobs and feeds.

**How it showed.** One ban gave 101 records.

**Cause.** The published fields counted as named by the job.

**Fix.** Each change is marked for the job, for the copies or for both, by the fields that it alters.

**Cost.** Two more comparisons for each change. The published output gets fewer records.

**Test.** `PublishedTableTest`.
