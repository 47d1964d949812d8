# A killed `table drop` could not be run again

Found by a model testing the operator's commands.

**How it showed.** The command was killed just after the table had lost its name. A second run said "unknown table", and nothing could delete the remaining rows.

**Cause.** The second run looked only for the old name. Nodes refused all deletes in a dropped table once its name was in use again.

**Fix.** Each run first frees all dropped tables that had the name. If no job has the name now, the command looks for the job that had it. It also takes the name that `table list` shows, such as `replaced:3:notes`.

**Cost.** A scan of an empty table for each earlier drop of the name.

**Test.** `ChangingAJobTest.aDropThatWasCutShortCanBeRunAgain`.
