# A large post in a pipeline made node after node restart

Found by a model testing [the fix that lets posts to several streams share an epoch](http-two-stream-pipeline-makes-all-stale.md), which caused it.

**Showed:** one connection pipelined a post with a gap, and then a post that fans out into a large batch. Five nodes restarted 14 times in 10 s, each with a `NoSuchElementException`. Nothing was lost.

**Cause:** the controller planned an epoch for the large batch without looking at its predecessors. The manifest then left the batch out, and the owner that was to read it found nothing to read.

**Fix:** the controller asks `Manifest.admitsAlone` before it gives an epoch to one range. The same check now picks the one range that an epoch takes after repeated overflows, where a range that had to wait could keep its own predecessor out.

The finder's four pipelines now cause no restart on five nodes, and every large post gets 200. The post with the gap got 504 and not 409, probably because [its refusal comes late](refused-post-in-pipeline-fails-other-stream.md).

**Test:** `PredecessorsTest.aLargePostGetsNoEpochOfItsOwnBeforeItsPredecessorHasCommitted`, with the mutant `plan-a-large-batch-out-of-turn`.
