# A feed that was deployed during an erasure brought the erased row back

Found by a model reading the code, and reproduced by a model testing the operator's tools, on 0.7.0 too.

**How it showed.** An erasure waited for an output's record. A deploy then made another job follow that output. The feed started at the oldest record, so the follower made the erased row again, and the erasure ended as done.

**Cause.** `JointEraser` settled once, from the feeds at the time of the call, which upstreams each job waits for. Nothing asked later who had begun to follow the output.

**Fix.** A `JointErasure` notes the outputs that hold its keys, and the feeds that it has allowed for. The controller of `main` keeps the keys while such an output is watched. When `OutputWatch` finds a new feed of one, that job and its followers are awaited again, as a job that was down is. The notes are further parts of the stored record, so its format is unchanged.

**Rejected.** A feed that started after the record would skip other people's records in silence. Refusing the deploy would block it for good on a cluster that erases every hour.

**Cost.** The keys stay in the controller's memory for as long as an output holds them, unless another erasure needs the room. If they are lost, the erasure asks for them only when a new feed appears. The row is back for a moment, until the controller next looks.

**Not covered.** An erasure that began before the cluster had any named job is not watched. It can have named no follower's row, but the new job's log keeps the record. Nor is a feed found that is added and removed between two looks. A [new job's own table](operator-new-job-keeps-erased-key.md) keeps the key, which is an open bug.

**Test.** `FeedStartTest` and `JointErasureTest`. The tester's script failed before the fix, and passes with it.
