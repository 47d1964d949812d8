# A job that is deployed during an erasure keeps the key, and nothing says so

Found by a model testing the operator's tools, after the fix for [a new feed](operator-new-feed-brings-erased-row-back.md). It is open. By its code, 0.7.0 keeps the row too; that was not run.

**How it shows.** An erasure waits for an output's record. A new job then follows that output into a table of its own, which the caller could not name, since it did not exist. The erasure ends as done. The new table has a row of the key, and so do the job's files. The manual promises that the cluster erases the key again there, and that `erase` reports other tables that have the key.

**Cause.** `JointEraser.advance` begins the new job's part. `ErasedRows.in` gives a job without a named table only keys of `dead_letters`, so the row stays. The part's `Erasure.keptIn` names the table, but `advance` drops it, and neither the stored erasure nor `Erasure.Progress` has a place for it. By the code, an unnamed table of a job that was down at the call goes unreported in the same way; that was not run.

**Rejected.** Deleting the row unasked could destroy other data, since a key may mean something else in another table. Waiting until the row has gone would, for the same reason, hold some erasures for good.

**What a fix needs.** The stored erasure must keep the tables that a later part finds, and `Erasure.Progress`, the HTTP answer and `erase --resume` must report them. That changes a stored format and a public record. It has not been tried, for lack of time.

**Test.** `bugs/operator-new-job-keeps-erased-key`, which is expected to fail.
