# One refused post got another stream's posts refused

Found by a model testing [the fix that lets posts to several streams share an epoch](http-two-stream-pipeline-makes-all-stale.md), which caused it.

**Showed:** one connection pipelined 100 posts to two streams by turns, and the first was malformed. That stream's other posts rightly got 409. But 45 of the other stream's 50 posts got 503, after 32 s, and reads were stale for 10 s.

**Cause:** a post that met a gap was tried again once all earlier posts had their answers, so the 49 refusals came one after another. The other stream's posts named them as predecessors until then, and ran out of time.

**Fix:** a post that meets a gap waits only for the earlier posts of its own stream. It is sent again as soon as one of them commits. If none does, the gap is real, and the first answer stands. All 50 posts now get 200.

**Still open:** the posts that have named a refused one wait until their node turns them back, at its third tick, and count as lag meanwhile. The 100 posts took 3.5 and 3.7 s, with 83% of another client's reads stale. Behind one post with a gap they took 1.7 and 2.0 s. [A script](../../bugs/refused-post-makes-all-stale) shows it.
Not naming a post until its stream's position is known would cost every new connection an epoch for each stream. Turning the followers back as soon as the gap is found is not built.

**Test:** `PipelinedPostsTest.thoseBehindATrueGapAreRefusedAtTheirFirstTryWhileAnotherStreamsPostsWait`.
