# A follower read 0 in a field that a deploy had added

Found by a model testing jobs and feeds.

**How it showed.** The new version folded 100 records with a price of 0.

**Cause.** Batches that the old version's pump had packed waited at a node, and the new version took them.

**Fix.** Each batch's position names the feed's `since`. The controller admits no batch with another one, and the node refuses it. The new pump reads those records again.

**Cost.** None.

**Elsewhere.** The same rule covers copies, and a field that a rollback brings back.

**Test.** `FeedGateTest`.
