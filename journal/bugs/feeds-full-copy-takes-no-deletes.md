# A full follower takes no deletes of its copies

Found by a model testing feeds. It is open.

**How it shows.** A copy, and the rows that derive from it, fill a follower's memory. Four minutes after the upstream table was emptied, the follower still had those rows, took no events and was stale. `table delete` refuses a copy.

**Cause.** A copy's deletes are events of its feed, and a full job takes only the streams that `StreamId.freesMemory` names.

**Why no small rule fixes it.** The deletes lie behind earlier writes in the feed, and those do not fit. A new snapshot would delete the surplus rows, but it closes the gate. If it could not finish, the follower's own timers and expiries would no longer free memory either.

**A failed attempt.** `freesMemory` was made true for the feeds of copies. In the simulator the delete then arrived, but the full follower also took a new row. A growing copy would so use up the memory that is kept for updates. Past that, a node takes neither updates nor any feed, so the stop would come back, and be worse.

**What a fix needs.** A kind of batch that the nodes can see holds only deletes, and a gate that lets timers run while such a reload is stuck. This has not been tried.

**Test.** `FeedGateTest.expectedToFailAFullFollowerTakesItsCopysDeletes`. It also shows that the delete arrives once the follower has room.
