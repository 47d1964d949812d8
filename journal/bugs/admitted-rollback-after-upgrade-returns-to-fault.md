# admitted-rollback-after-upgrade-returns-to-fault (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/admitted-rollback-after-upgrade-returns-to-fault) shows it.

**Wrong answer.** After the upgrade, `job rollback` returns to the faulty version that 0.8.0 had rolled back. It exits with 0, and says "rolled back".

**Promise:** jobs.md, `job rollback` "Goes back by one deploy, and no further". The changelog states the exception, and the README does not.

**Trigger:** the last change under 0.8.0 was a rollback, and an operator rolls back again after the upgrade. `$RELEASED` names a built 0.8.0. The control does it all under 0.9.0, which refuses the second rollback.

**Seen:** in 3 of 3 runs, an order of 5 then counted as 500.

**Cause (read):** `PreviousJob.rejected` exists only since format 8, and reads as false in an older state (core/metadata/PreviousJob.java:17). "Unknown" is thus taken for "not rejected".
