# A feed that had never started made every backup fail

Found by a model reading the code.

**How it showed.** A follower that was deployed paused made `backup` say to run it again, for ever.

**Cause.** The backup demanded a position for each feed of an output.

**Fix.** It saves no unfed records for such a feed, which starts at the upstream's restored records.

**Cost.** None.

**Test.** `FeedsTest.noRestoreOfAnUpstreamRepeatsARecord`.
