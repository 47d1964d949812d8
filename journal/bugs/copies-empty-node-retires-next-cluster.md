# A spare node retires live nodes of a new cluster (open)

Found by a model attacking the fixes to copies and restarts.

**Shows:** three lost nodes were retired through a spare that had never joined. A new cluster was founded with the same ids. When the spare started again, those three exited as retired, and writes got 503.

**Cause:** `SeatKeeper` stores a retired name with no cluster on such a node, and every cluster then believes it.

**Fix:** not attempted.

**Test:** [bugs/copies-empty-node-retires-next-cluster](../../bugs/copies-empty-node-retires-next-cluster/run), which is expected to fail.
