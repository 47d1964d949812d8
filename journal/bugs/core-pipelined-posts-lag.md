# Pipelined posts committed one to an epoch, and reads were not marked stale

Found by a model testing the core.

**Showed:** twenty posts of one event were pipelined on one HTTP connection to an idle cluster. The last showed after 10 s, and no read was marked stale.

**Cause:** a POST ran alone on its connection until its commit, and the socket was not read meanwhile. A post counts as lag only once it has started.

**Fix:** consecutive posts of events run side by side, and so share an epoch and count as lag. `PostOrder` keeps the answers that they would get one at a time: a post that continues the one before it in its stream is sent right behind it,
and any other waits for the earlier ones' answers. One that overtakes a retried post and meets a gap is sent again.

**Test:** `PipelinedPostsTest`.

**Cost:** pipelined posts to different streams are folded in the order of the streams' names, like all events of one epoch, and no longer in the order of the requests. That was [a bug too](admitted-pipelined-posts-out-of-order.md), so such a post now [names the posts before it](http-two-stream-pipeline-makes-all-stale.md).

## Posts that wait their turn

**Showed:** a post stayed unread behind a request of another kind, or behind 128 posts. With a read after each of twenty posts, reads lacked them for 10 s, and none was marked stale.

**Fix:** a connection that posts events is read on while its requests wait, up to 1 MiB, and 8 MiB for a node (`ReadAhead`). A waiting post is parsed, and counts as lag from its arrival.
That is enough for a longer pipeline too, since those that have been read then wait for several epochs.

**Test:** `WaitingPostsTest`. On five processes no read lacked a post unmarked: with 20 posts between reads, with 12 of 1,500 events between reads, or with 2,000 in a row. A hundred in a row made no read stale.

**Cost:** a post that waits is parsed twice. One caller's backlog now makes the whole cluster's reads stale, as a producer's does. So does a post that waits behind a long poll of an output, or behind replies that its client does not read.

## Reads between posts

A post waited for the read before it, and that read for the commit of the post before that. So each post took an epoch.

**Fix:** a post no longer waits for reads. A read behind a post keeps its place in the `Pipeline`, and runs when the post has been answered. **Test:** `WaitingPostsTest`.

**Cost:** a read between two posts may see the later one too. The manual had ruled that out. But the price of that order was an epoch for each post, and stale reads for everyone.

## Still open

Posts with updates between them take an epoch each, and so does each stretch of 128 requests. An epoch applies its updates before its events, so sharing one would put the update ahead of the post before it.
Posts of about 1 MiB or more fill the limit, and those behind them count only once they have been read. The same holds while other connections hold the node's 8 MiB, and for a connection's first post if it is behind another request that has not started.
No way was found to end the first case and keep the promise that a connection's writes take effect in their order.
Naming predecessors does not help here: an update is logged and acknowledged with its epoch, apart from the manifest. With that change the script still shows 73 stale reads of 212, and no unmarked one.
The script is [bugs/core-interleaved-posts-lag](../../bugs/core-interleaved-posts-lag/run).
