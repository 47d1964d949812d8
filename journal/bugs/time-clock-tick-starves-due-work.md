# An event clock's tick took a node's whole quota

**Found by** a model attacking [timers in pieces](memory-timers-late-after-overflow.md).

**How it showed.** Records in event time fanned out, so that one fitted a round and eight did not. The node with the clock's row never folded its 20, and the cluster ran empty pieces.

**Cause.** The quota had fallen to one. The tick is due in every epoch, and took it each time.

**Fix.** Ticks make no records, and no longer count against the quota.

**Test.** `RationedClockTest`.

**Left.** By reading, a job's own timer that sets itself again for the same time can do the same, beside others of which eight overflow a round.
