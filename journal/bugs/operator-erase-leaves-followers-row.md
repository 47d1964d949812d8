# An erasure ended although a follower's row had come back

Found by a model testing the operator's tools.

**How it showed.** The key's last event waited in the upstream's event time. It was folded after the delete, went through a feed, and made the follower's row again.

**Cause.** A job repeated its delete only for its own waiting records.

**Fix.** A follower's `WaitingRecords` also names the upstream erasures that have such records. It repeats the delete once those are folded and fed. Repeating it at the end of every upstream erasure was rejected, since the keys would have to stay in memory for as long as an output keeps its records.

**Cost.** Such a follower needs its keys again after a change of its controller.

**Test.** `FeedChangesTest`.
