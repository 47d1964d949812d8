# A cut-off node gave older epochs to `TT.HISTORY`, `TT.ASOF` and `TT.QUERY BY`

Found by a model checking recorded histories.

**Showed:** A read-only account had read epoch 13. A cut-off node refused its `TT.GET`, and answered the other three commands at epoch 8.

**Cause:** The node let such an account's pooled reads pass, marked stale. `TT.GET` and `TT.WATCH` each had a guard of their own, and the newer commands had none.

**Fix:** `WitnessGate` refuses every pooled read without a read lease, and the commands' guards are deleted. See [the design](../callers-without-a-token.md).

**Cost:** The rule is now the owner's. During a rolling upgrade, a cut-off owner that still runs 0.9.0 can give a read-only account an older epoch, marked stale.

**Test:** `WitnessTest.onlyPoolsAreShownAnEpochBeforeTheLeaseOfALostNodeEnds`, `EveryCommandTest`, and the mutant `cut-off-node-answers-pools`.
