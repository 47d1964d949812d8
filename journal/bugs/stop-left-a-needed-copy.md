# A node that stopped on SIGTERM still held a needed copy

Found by a model reviewing changed tests, before 0.9.0 was released.

**Showed:** after a node had handed over and its disk was wiped, the loss of two more machines lost a partition's history. 0.8.0 survived that.

**Cause:** every SIGTERM was taken for a restart, so the stopped disk counted as the third copy for a minute and until the repair ended.

**Fix:** only SIGUSR1 declares a restart. See [the decision](../planned-restarts.md#who-says-that-the-disk-returns).

**Tests:** `PlannedRestartTest.aNodeThatIsNotDeclaredToReturnLeavesNothingNeededOnItsDisk`, and the mutant `count-on-every-stopped-disk`.
