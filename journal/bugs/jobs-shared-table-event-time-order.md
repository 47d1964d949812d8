# Two stages in event time on one table gave rows that depended on the epochs

Found by a model testing jobs.

**Showed:** seven events gave 3 paid plays when they came one to an epoch, and none when they came together.

**Cause:** each stage ran up to the clock before the next began.

**Fix:** one `Sequencer` runs all of a table's stages and timers, and merges their records for each key. They run by the slowest of their clocks, and in the latest of their rounds, which the job finds by declaring itself again.
At one time the first stage goes first, so the others wait until the clock has passed that time. If one stage feeds another there is no common round, and the job is refused, unless the cluster or its backup has it already.

**Test:** `EventTimePropertyTest`, and `EventTimeDeployTest.aStageThatFeedsAnotherOnItsTableIsRefused`. **Cost:** a source that gives nothing now holds up every stage in event time on its table.
