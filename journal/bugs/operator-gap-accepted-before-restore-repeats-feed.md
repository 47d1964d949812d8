# A gap that was accepted before a restore repeated the restored records

Found by a model testing the operator's tools.

**How it showed.** 101 bans gave 201 strikes.

**Cause.** The pump looked for restored records only when the gap was accepted.

**Fix.** After a change of upstream, the cursor always starts after the epoch of restored records, unless the new job has itself made records in that epoch.

**Cost.** None.

**Test.** `FeedsTest.noRestoreOfAnUpstreamRepeatsARecord`.
