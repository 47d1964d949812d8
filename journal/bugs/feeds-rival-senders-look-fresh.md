# A rival's batch could pass for a feed's own

Found by a model reading the code. It was never seen on a cluster.

**Cause.** A feed's batch counted as committed once the stream stood at or past the batch's end. Offsets are random, so a rival sender's batch with fewer records could take the stream past that end. Reads then looked fresh until the refusal arrived.

**Fix.** An unanswered batch of a feed counts as committed only if the stream stands at just its end, or at that of a later batch of the same sender.

**Test.** `FeedLagTest`.

## A sender that starts behind a closed gate

The sender that closes a copy's gate waits for the saved updates before it sends the first part. If it ended between those steps, its successor did not wait. Now every sender that finds its feed half way waits. No test shows this.
