# One `skip` parameter accepted a second gap

Found by a model testing the operator's tools.

**How it showed.** The follower lacked 50 records, unmarked.

**Cause.** The parameter names the stream's offset, which did not move until a record came.

**Fix.** The pump saves the new position at once.

**Cost.** None.

**Test.** `FeedsTest.noRestoreOfAnUpstreamRepeatsARecord`.
