# After a restore, the records that were on their way could look up an old copy

Found by a model testing the operator's tools.

**How it showed.** Products, and later their orders, arrived during a backup. The first cluster sold all 101 products. The restored follower looked the orders up before its copy had the products, and sold one. It was a race, seen with an interval of 50 ms.

**Cause.** A follower is backed up before its upstream, so its copy is older than the records that the restore gives it. The restored copy still counted as whole, and only its feed closed the gate, when it began to load. A feed that started before its upstream's restore had ended tried again a second later, and the records could get in first.

**Fix.** Before any job runs, `RestoredCopies` marks each copy as loading, so the job starts with its gate closed. That also orders copies that look each other up. A copy that cannot load is not marked, because it would keep its job closed: the follower is paused, the backup's upstream does not give what the copy takes, or the table is itself a partial copy that will not load.

**Elsewhere.** While a copy was partial, the restore did not give the first turn to an output that the backup had caught in the middle of an epoch. Another output's records would then have waited until they timed out. That was only read in the code, and is changed too.

**Cost.** A restore takes one more epoch for each copy. A restored follower takes no events until its copies have loaded, and no longer takes some just before that.

**Left.** A paused follower's copy does not load, so [its records still find the old copy](operator-restore-feeds-paused-job.md).

**Test.** `FeedsTest`, in `noFollowerRunsOnItsRestoredCopy`, which failed before the fix. It checks that the copy is marked when its job starts. To make the race itself certain, one backup was restored by builds whose feeds try again after 12 s. The follower sold 1 product without the fix, and 101 with it.

**Later.** `RestoredCopies` is gone, since [the decision that ends a restore closes the gate](../who-closes-a-followers-gate.md).
