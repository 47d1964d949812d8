# A restore that was given up says "restored" when it is run again (open)

Found by a model testing the operator's tools.

**Shows:** `restore` is interrupted after its rows and before its offsets, given up as the manual says, and run again. It reports success with no offset set, so 2,100 resent events count as 4,200.

**Cause, by reading:** `RestoreTarget` takes any job without `tidetable.restoring` for a finished restore, and compares only the job and the rows.

**Fix:** none has been tried.

**Test:** `bugs/operator-restore-given-up-says-restored`.
