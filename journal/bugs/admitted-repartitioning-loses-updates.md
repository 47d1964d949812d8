# A change of the partition count lost the updates that came after the backup

Found by a model that tried the manual's stated exceptions in 0.9.0.

**Shows:** the operator pauses the job, takes a backup, and restores it into a cluster with other partitions. One service is still running, and the old cluster acknowledges its ban after the backup. The new cluster lacks the ban. No command warned.

**Cause:** a pause stopped only events and timers, and nothing could stop updates.

| option | verdict |
| --- | --- |
| Every pause refuses updates. | 0.9.0 promises that they go on, and moderators must be able to ban while a faulty job is paused. |
| `backup` refuses a paused job that takes updates. | Nightly backups would fail just when a job is in trouble. |
| `restore` asks the old cluster. | It does not know that cluster, and an update could still come after the question. |
| **`job pause --updates`, and `restore` refuses a move that lacked it.** | Chosen. |

**Fix:** the pause sets a second parameter, which deploys and rollbacks keep and only a resume clears. The owner refuses an update at the place where it would log it. So an update that was parked for a recovering partition is refused too, and the retry of a saved update still gets its first answer.
`restore` takes a paused job with another number of partitions for a move. It refuses one whose pause let updates through, and names `--accept-lost-updates`.

**Not covered:** a backup of a job that was not paused at all looks like any other backup, and is restored without a question. Erasures wait during such a pause, since they are updates.

**Tests:** `RepartitioningTest`, `PausedUpdatesTest`, and [the script](../../bugs/replaced/admitted-repartitioning-loses-updates).
