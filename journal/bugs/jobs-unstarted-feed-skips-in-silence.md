# A feed that had not started skipped records in silence

Found by a model testing the operator's tools.

**How it showed.** A follower got a new feed during a pause, and was resumed after the output's retention. It lacked the records that were made after the deploy, and `status` was healthy.

**Cause.** A feed had no position until it had run, so nothing showed that it had missed anything. The same held for a new feed that waited for the job's copies to load.

**Fix.** A new feed first commits a batch without records, which notes the upstream's epoch. That batch passes while the job is paused or loads copies. The feed still starts at the oldest record, but stops if it has missed one after the noted epoch.

**Rejected.** Noting the oldest record itself would stop the feed after any pause, since that record is about to expire.

**Cost.** A new feed starts one epoch later.

**Test.** `FeedStartTest`.
