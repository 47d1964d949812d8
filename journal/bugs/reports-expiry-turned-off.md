# Rows with a former lifetime were served too long, or deleted by wrong clocks

Found by a model testing other systems' reports against this one.

**Showed:** after a deploy without `expireAfter`, a row was served 15 s past its deadline, and a restart with wrong clocks deleted 50 that had a day to live. A longer lifetime did the second too (operator-longer-lifetime-trusts-clocks).

**Cause:** idle epochs, the limit on a jump of batch time and erasure all went by the lifetimes that the job declares now.

**Fix:** the catalog keeps the shortest lifetime that a deploy has lengthened or removed, as the empty table `former:lifetimes`. All three then allow for it unchanged, also in released clients and after a restore.
A catalog of an earlier release has forgotten it, and the changelog has the step for that.

**Test:** `DeployTest.theCatalogKeepsTheShortestLifetimeThatRowsMayHaveBeenWrittenWith`. **Cost:** it is never forgotten. Such a cluster runs idle epochs, and needs `accept-clock` after a long stop, even once those rows are gone.
