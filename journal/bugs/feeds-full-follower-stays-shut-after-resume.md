# A full follower stayed shut after a resume

Found by a model testing the fixes of feeds, before 0.9.0 was released.

**How it showed.** Rows that timers would delete had filled a follower. After a pause and a resume, no timer fired any more, and the job stayed full.

**Cause.** A resume closes [the gate](../who-closes-a-followers-gate.md) until the copies have caught up. A full job takes no records, and the closed gate held back the timers. The awaited feeds may use 5% past the limit, but that was used up.

**Fix.** Once the awaited feeds have no room either, the gate holds timers and updates only if a feed is in the middle of an upstream epoch or a load (`FeedGate.holdsOwnWork`). They then find a whole but older copy, as in a full follower that was never paused. They wait again as soon as there is room.

**Rejected.** A larger allowance for the feeds only moves the stop, since a pause can leave any backlog. Letting only those timers go that look no copy up would leave the stop for all others.

**Test.** `FeedGateTest.aResumedFollowerWithoutRoomToCatchUpFiresItsTimersAndTakesDeletes` and `aFullFollowerFiresNoTimerOnPartOfACopy`.
