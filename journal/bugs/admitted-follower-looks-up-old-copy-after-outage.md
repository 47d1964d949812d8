# After a follower's crash, its events looked up the old copy

Found by a model testing the limits that the manual admitted.

**How it showed.** A follower's processes were killed while the upstream banned ten viewers. All ten plays that came five seconds later were paid, for good and with no mark.

**Cause.** Only a deploy that ended a pause or a restore closed the gate. After an outage the old copy's position was whole, so waiting input was folded before the feed's first batch.

**Fix.** A copy lags unless its feed has vouched for it within two intervals (`LaggingCopies`). While a copy that the job looks up lags, the controller admits no other input and no due work, and nodes refuse the updates whose changes look one up. See [a follower waits for its copies](../a-follower-waits-for-its-copies.md).

**Cost.** A follower with look-ups now stops while its upstream is down, stale or removed.

**Test.** `FeedGateTest.eventsTimersAndUpdatesWaitForACopyThatHasFallenBehind`, and the mutant `look-up-a-lagging-copy`.
