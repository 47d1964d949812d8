# A full follower takes no deletes of its copies

Found by a model testing feeds. It is open.

**How it shows.** A copy, and the rows that derive from it, fill a follower's memory. Four minutes after the upstream table was emptied, the follower still had those rows, took no events and was stale. `table delete` refuses a copy.

**Cause.** A copy's deletes are events of its feed, and a full job takes only the streams that `StreamId.freesMemory` names.

**Why no small rule fixes it.** No fix was built. The deletes lie behind earlier writes in the feed, and those do not fit. A new snapshot would delete the surplus rows, but it closes the gate. If it could not finish, the follower's own timers and expiries would no longer free memory either.

**Test.** `FeedGateTest.expectedToFailAFullFollowerTakesItsCopysDeletes`. It also shows that the delete arrives once the follower has room.
