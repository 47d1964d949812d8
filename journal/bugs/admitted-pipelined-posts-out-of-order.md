# Pipelined posts to two streams took effect in reverse

The journal admitted it, and a model that tested the admitted gaps showed it.

**Showed:** A post to `web` and then one to `app` were pipelined. In 20 of 20 pairs both got 200, and the first took effect last.

**Cause:** [Posts shared an epoch](core-pipelined-posts-lag.md), whose streams are folded in the order of their names.

**Fix:** Only a post that continues the one before it, in the same stream, is sent right behind it. Any other waits for the earlier answers, and counts as lag meanwhile.
Sending two posts together if their names ascend would not do, since the first can be pushed back to a later epoch than the second.

**Cost:** Each change of stream in a pipeline takes an epoch, as an update between posts does. A long pipeline that alternates between streams makes reads stale. A connection for each stream avoids that.

**Later:** [a post names its predecessors](http-two-stream-pipeline-makes-all-stale.md), which removed that cost once the upgrade is finalized.

**Test:** `PipelinedPostsTest.beforeTheUpgradeIsFinalizedOneToAnotherStreamCountsAsLagButIsSentOnlyOnceTheOneBeforeHasCommitted`.
