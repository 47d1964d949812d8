# A restore that is run again with `--restart-lifetimes` lacks rows

Found by a model testing the operator's tools.

**Showed:** an interrupted restore is run again on the same cluster, now with that option. It reports 700 rows, but a table that the first run had sent keeps its old deadlines, and is empty.

**Cause:** nothing recorded the option, so the second run went on from each stream's position.

**Fix:** before its first row, a run leaves its choice as a stream without events. A run with the other choice is refused, also after the restore has finished.
Sending all rows again was not chosen: the manual already says that the option needs a new cluster.

**Test:** `UnfinishedRestoreTest`. **Cost:** none.
