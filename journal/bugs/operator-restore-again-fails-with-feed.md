# A finished restore could not be run again if a job had a feed

Found by a model testing the operator's tools.

**How it showed.** The second run failed, and called the cluster not empty.

**Cause.** The restore itself starts the feeds, which move their streams and may change rows.

**Fix.** The second run ignores those streams, and the copies' rows. A first fix also excused any table of a job that follows an output. A model testing it got "restored" while a deleted row stayed missing, so that was taken back.

**Cost.** If a feed has changed other rows since the first run, the second run still fails. It then says that the restore has finished, and names the table.

**Test.** `FeedChangesTest`.
