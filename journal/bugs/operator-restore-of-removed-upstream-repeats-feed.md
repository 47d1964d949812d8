# Restoring a removed upstream repeated a backup's unfed records

Found by a model testing the operator's tools.

**How it showed.** 201 strikes became 261 with no input.

**Cause.** The records counted as due whenever the feed's upstream had changed.

**Fix.** They are due only while the feed stands where the backup left it.

**Cost.** None.

**Test.** `FeedsTest.noRestoreOfAnUpstreamRepeatsARecord`.
