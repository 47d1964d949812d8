# A read of several rows lacked its account's update, unmarked

Found by a model checking recorded histories.

**Showed:** With one link cut, an update got stamp 28. The account's next `POST /v1/read` gave epoch 27 and the old value, with `"stale": false`, in 5 of 12 reads.

**Cause:** The cut-off owner said by its stale mark that it could not vouch for the account's updates. Another row had a newer epoch, so the first was read again at exactly that epoch. An exact read waits for no update, and its answer replaced the mark.

**Fix:** Under `seeingUpdatesOrStale`, `MultiRead` keeps a row's mark through its exact passes. HTTP no longer uses that view: [a cut-off owner refuses](../callers-without-a-token.md), and the read goes to the new owner. So the first read of a watch has no mark to drop either.

**Cost:** With `seeingUpdatesOrStale`, a read stays marked if one owner was only late.

**Test:** `ListedReadsTest.anOwnerThatCannotVouchForTheAccountsUpdatesLeavesTheReadStaleAtAnotherOwnersEpoch`, and `OwnUpdatesTest`.
