# A second restore said "restored", changed no row, and put the old job back

Found by a model testing the operator's tools.

**Showed:** after updates, deletes and a deploy, restoring the same backup exited with 0 and undid only the deploy.

**Cause:** any stream of that backup's restore was taken for an interrupted run. Nothing recorded the end.

**Fix:** only a job that is still at rest for this backup is an interrupted run, and such a job takes no updates, events or deploys. After the end, a rerun compares job and rows with the backup, and is refused if they differ.
It succeeds if they do not, since a run can be cut short just after its last step.

**Tests:** `BackupCommandTest`.
**Cost:** a restore that the fifth release began and did not finish must start again in a new cluster.
