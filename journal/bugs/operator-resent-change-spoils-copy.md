# A resent change wrote old values into a copy

Found by a model testing the running system.

**Cause:** `publish` was a branch of the flow of changes that the job itself uses.

**Fix and test:** it is the same bug as [the failed change](jobs-failed-change-skips-copy.md).
