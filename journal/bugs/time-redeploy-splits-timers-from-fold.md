# An unchanged deploy after the upgrade made event timers fire out of order with their fold

Found by a model testing the fixes of event time.

**Showed:** five sessions counted as one, in a job whose look-up in event time fed a fold on the same table.

**Cause:** the two cannot share a round, which is allowed for a job that the cluster has already. The timer took the round of the table's first stage, which was now the look-up.

**Fix:** a timer takes the round of its table's folds. If not all stages can share their table's round, the folds alone try to.
Keeping the whole old plan for such a job was considered, but it would also lose the checks of later deploys.

**Test:** `EventTimeDeployTest.timersStayWithTheFoldsIfALookUpOnTheirTableCannotShareTheirRound`. **Cost:** none. As in the release, such a look-up does not see the row as it was at its record's time.
