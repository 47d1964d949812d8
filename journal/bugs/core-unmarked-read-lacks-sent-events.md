# Unmarked reads lack events that were posted to a paused node

Found by a model testing the core; the manual admitted it.

**Shows:** an event was posted to a member that had just been paused for 9 s. Once that was passed over, reads lacked the event and were not marked stale. The post got 200 after the pause, so nothing acknowledged was missing.

**Cause:** by reading, `Freshness` stops counting a passed-over node's input, and no running node can know of the post.

**Fix:** none was aimed at it. Since [a cut-off node refuses writes](core-cut-off-node-acknowledges.md), the post gets 503 after the pause, in three runs of three, so reads rightly lack it. A Java producer sends its events again, and [is waited for](core-held-up-producer-unmarked.md).

**Test:** `LostProducersTest`, for the Java producer.
