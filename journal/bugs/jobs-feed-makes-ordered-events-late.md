# Ordered events became late on their way through a feed

Found by a model testing jobs and feeds.

**How it showed.** About half of 30,000 records of one upstream epoch became dead letters.

**Cause.** A large epoch is split by pages, which have no order of time, and the watermark followed the first part.

**Fix.** The watermark's tick is due work, so it waits while the gate is closed. Marking the stream as behind would not do, since the stream's own events move the watermark.

**Cost.** All records of one upstream epoch wait in memory together. A large epoch takes one or two more epochs to pass.

**Elsewhere.** A restore sends its unfed records behind a closed gate, so it is covered too.

**Test.** `FeedGateTest.theWatermarkWaitsForAllPartsOfAnUpstreamEpoch`.
