# Two look-ups of one event saw half of an upstream epoch

Found by a model testing feeds between jobs. 0.7.0 has the bug too.

**How it showed.** An upstream moved money between two accounts in one post. An event of the follower looked up one account in the copy, and then the other. In 23 of 25 such events the two balances did not add up to 0. No fault was needed.

**Cause.** A copy is filled by a stage of the first round, and its stream `feed:upstream` was ordered among the others by name. A look-up in the first round from a stream with an earlier name ran before the feed's batch. Every look-up in a later round ran after it.
A followed output has the same stream name as a copy, and could come first by its source's number.

**Fix.** `Manifest` puts the feeds of copies before all other streams. `JobTester` had the same fault if `send` came before `feed`, and now uses the same order.
Lineage holds each round's input in the order in which it was folded, so older lineage replays as before. No format has changed.

**Cost.** None was measured. The controller does one more test when it compares two streams.

**Test.** `FeedGateTest.twoLookUpsOfOneEventFindOneUpstreamEpoch` and `JobTesterTest.aCopyIsFedBeforeTheEpochsEventsLookItUp`. Both were seen to fail first.
