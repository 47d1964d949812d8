# Events that were on their way at a rename counted as 0

Found by a model testing deploys.

**Showed:** 130 of 5,730 acknowledged events added nothing, because a deploy renamed their field while a node held them.

**Cause:** a batch was judged only when it arrived.

**Fix:** a node judges the batches that it holds again after each deploy, before it routes any. It gives up those that the job would misread, and refuses them when they come again.

**Elsewhere:** events that are held while their whole source is dropped become dead letters, so nothing is lost.

**Cost:** one pass over the held batches for each deploy.

**Test:** `ChangingAJobTest.eventsThatAreOnTheirWayAtARenameCountOrAreRefused`.
