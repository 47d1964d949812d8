# Unmarked reads lack events that were posted to a paused node (open)

Found by a model testing the core; the manual admitted it.

**Shows:** an event was posted to a member that had just been paused for 9 s. Once that was passed over, reads lacked the event and were not marked stale. The post got 200 after the pause, so nothing acknowledged was missing.

**Cause:** by reading, `Freshness` stops counting a passed-over node's input, and no running node can know of the post.

**Fix:** not attempted. The one way known is to keep reads stale while a passed-over member may hold input, which marks every read until it is expelled.

**Test:** [bugs/core-unmarked-read-lacks-sent-events](../../bugs/core-unmarked-read-lacks-sent-events/run), which is expected to fail.
