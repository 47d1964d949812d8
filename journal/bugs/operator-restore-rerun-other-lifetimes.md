# A restore that is run again with `--restart-lifetimes` lacks rows (open)

Found by a model testing the operator's tools.

**Shows:** an interrupted restore is run again on the same cluster, now with that option. It reports 700 rows, but a table that the first run had sent keeps its old deadlines, and is empty.

**Cause, by reading:** neither `tidetable.restoring` nor the streams' names record the option, so the second run goes on from each stream's position. It should refuse.

**Fix:** none has been tried.

**Test:** `bugs/operator-restore-rerun-other-lifetimes`.
