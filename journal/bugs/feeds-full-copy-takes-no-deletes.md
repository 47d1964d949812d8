# A full follower took no deletes of its copies

Found by a model testing feeds.

**How it showed.** A copy, and the rows that derive from it, filled a follower's memory. Four minutes after the upstream table was emptied, the follower still had those rows, took no events and was stale.

**Cause.** A copy's deletes are events of its feed, and a full job takes no events. The deletes also lie behind earlier writes in the feed, which do not fit.

**Fix.** A refused feed starts again. If its job is full and the table has fewer rows than the copy, it loads a snapshot, and says so in its positions (`FeedPosition.Relief`). The batches that delete the surplus rows are always taken. The rest of that load is taken for as long as the job has room for updates, so the gate opens again and timers go on.

**A failed attempt.** All batches of copies were let past the limit. The delete then arrived, but the full follower also took new rows, and would have used up the memory that is kept for updates.

**Test.** `FeedGateTest.aFullFollowerTakesALoadThatShrinksItsCopyAndNoOtherRows`, and `bugs/replaced/feeds-full-copy-takes-no-deletes` on real nodes.
