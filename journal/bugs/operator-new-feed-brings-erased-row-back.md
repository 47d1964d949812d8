# A feed that is deployed during an erasure brings the erased row back

Found by a model reading the code, and reproduced by a model testing the operator's tools, on 0.7.0 too. It is open.

**How it shows.** An erasure waits for an output's record. A deploy then makes another job follow that output. The feed starts at the oldest record, so the follower makes the erased row again, and the erasure ends as done.

**Cause.** `JointEraser` settles once, from the feeds at the time of the call, which upstreams each job waits for. Nothing asks later who has begun to follow the output.

**Rejected.** A feed that started after the record would skip other people's records in silence. Refusing the deploy would block it for good on a cluster that erases every hour.

**What a fix needs.** The erasure must keep its keys while an output holds them, as it does for records that wait in event time. When the record goes, it must run again in each job that has begun to follow the output. This has not been tried.

**Test.** `bugs/operator-new-feed-brings-erased-row-back`, which is expected to fail.
