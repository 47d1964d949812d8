# An update just before a deploy looked up the new copy while it was empty

Found by a model reading the gate of feeds.

**How it showed.** In the simulator, the update's change missed its row in the copy, and the derived row stayed wrong.

**Cause.** Nodes refuse such updates once they know of the deploy. Those that were already saved fell to the new job's first epoch.

**Fix.** Such a deploy waits for one more epoch of the running job, whose opening closes the watched tables to updates (`LastUpdates`). If no epoch commits for about 5 s, the deploy is refused.
Holding the updates until the load ends was rejected, since the next batch must see them.

**Cost.** A deploy that adds or changes a copy takes up to two intervals longer, and updates of watched tables wait for one of those.

**Test.** `FeedGateTest.noUpdateAroundADeployLooksUpTheNewCopy`, and `PublishedTableTest` for the dead letter.

## A deploy over a job that hangs

At first such a deploy went ahead after the 5 s, and the changes that could look up a copy became dead letters. Now it is refused, unless `--drop updates:TABLE` accepts those letters. A jar that leaves the copies as they are still replaces the hung job.
`FeedGateTest.aDeployOverAHungJobIsRefusedIfItAddsACopyAndGetsInAfterOneThatDoesNot` tests it. These fixes were rejected:

| fix | objection |
| --- | --- |
| The deploy waits without limit. | A deploy or rollback is the way out of a job that hangs, crawls, crashes or does not load. With the limit taken out of `LastUpdates`, the test's deploy had not replaced the hanging job after 60 s, and no epoch committed. |
| The running job applies the updates in an epoch without input. | Only a restart ends a hung epoch. If the controller's node restarts, the deploy is forgotten, and the same event hangs again. |
| The cluster resends the letters itself once the copy has loaded. | An operator's `resend` or `import` of the same letters would then apply them twice. And the gate opens first, so a later change of the same row could overtake its letter in silence. |
| The changes wait in a hidden table, as records in event time do. | It changes the catalog, and erasure, backups and later deploys must all know that table. |
