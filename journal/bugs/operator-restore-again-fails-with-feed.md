# A finished restore could not be run again if a job had a feed

Found by a model testing the operator's tools.

**How it showed.** The second run failed, and called the cluster not empty.

**Cause.** The restore itself starts the feeds, which move their streams and may change rows.

**Fix.** The second run ignores those streams. If a feed can have changed a table, it names that table in a remark and succeeds.

**Cost.** In a job that follows an output, a change by hand gets that remark too, and no refusal.

**Test.** `FeedChangesTest`.
