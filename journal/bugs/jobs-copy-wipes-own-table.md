# A table that became a copy lost its rows without a word

Found by a model testing named jobs.

**How it showed.** A job had a table that clients wrote. A deploy, or a rollback, declared that name with `copyOf`. The command succeeded, and all 20 rows were gone.

**Cause.** A copy is made equal to its upstream table. No check looked at what the table had been before.

**Fix.** Such a version needs `--drop rows:TABLE`. Asking only if the table has rows was rejected, since the controller's count of rows lags behind the updates.

**Cost.** The flag is also needed for an empty table, and for a copy that one version leaves out and the next declares again.

**Test.** `DroppedDutiesTest.aTableBecomesACopyOnlyIfItsRowsAreGivenUp`, in the test kit.
