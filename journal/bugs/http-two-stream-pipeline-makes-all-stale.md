# A pipeline that alternates between streams makes all reads stale (open)

Found by an independent check of [the fix for the order of pipelined posts](admitted-pipelined-posts-out-of-order.md), which caused it.

**Shows:** one connection pipelines 60 posts of one event, to two streams by turns. They take 15 s, where 0.9.0 took 0.2 s, and 239 of another client's 285 reads are stale.

**Cause:** an epoch folds its streams in the order of their names, so a post to another stream waits for the commit of the one before it. It counts as lag meanwhile.

**Why the fix stays.** Without it, the posts take effect in the wrong order and nothing shows that. The stale marks are true. Not counting such a post as lag would leave reads unmarked that lack it.

**A fix to try:** let a batch name the batch that it must follow, so that admission keeps their order within one epoch. That changes the protocol.

**Test:** [its script](../../bugs/http-two-stream-pipeline-makes-all-stale).
