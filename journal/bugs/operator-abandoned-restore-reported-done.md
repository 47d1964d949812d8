# A restore reports success for a job that lacks its offsets

Found by a model testing the operator's tools.

**Shows:** a restore of two jobs was killed as it set offsets, one job was given up, and the restore was run again. It succeeded, and resent events counted twice.

**Cause:** a job counted as finished by a mark that is left before the offsets.

**Fix:** a further mark follows the offsets. Elsewhere: a closure in the backup, such as `re*`, covers the marks, and the restore could then not be run again. Such closures are now set last, a closed mark counts as left, and a run loads no rows once they are marked as loaded.

**Cost:** up to two more epochs for each job.

**Test:** `UnfinishedRestoreTest`: `oneThatWasGivenUpBeforeItsOffsetsIsRefused` and `itMayBeRunAgainThoughTheBackupClosesTheRestoresOwnStreams`.
