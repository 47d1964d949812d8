# Pipelined posts committed one to an epoch, and reads were not marked stale

Found by a model testing the core.

**Showed:** twenty posts of one event were pipelined on one HTTP connection to an idle cluster. The last showed after 10 s, and no read was marked stale.

**Cause:** a POST ran alone on its connection until its commit, and the socket was not read meanwhile. A post counts as lag only once it has started.

**Fix:** consecutive posts of events run side by side, and so share an epoch and count as lag. `PostOrder` keeps the answers that they would get one at a time: a post that continues the one before it in its stream is sent right behind it,
and any other waits for the earlier ones' answers. One that overtakes a retried post and meets a gap is sent again.

**Test:** `PipelinedPostsTest`.

**Cost:** pipelined posts to different streams are folded in the order of the streams' names, like all events of one epoch, and no longer in the order of the requests.

**Still open:** a post waits unread behind a request of another kind, and behind 128 posts or 16 MiB of them. A read or an update between two posts must see the first and not the second, so those two cannot share an epoch.
To mark reads stale for them, the port would have to read and parse all that a connection sends, without bound. Dating each request from when its connection first had to wait would keep all reads stale for as long as one caller kept its pipeline full.
The script is [bugs/core-interleaved-posts-lag](../../bugs/core-interleaved-posts-lag/run).
