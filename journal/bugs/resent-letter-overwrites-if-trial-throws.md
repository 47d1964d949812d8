# A resent record overwrote a newer value if its trial threw

Found by a model testing [the check of resent records](admitted-resend-undoes-newer-event.md), before its release.

**Shows:** a fold copies a login's country into a row, and emits the old country in a field of two bytes. The login in DE fails, the one in FR is applied, and the job is mended. A plain resend left DE in the row.

**Cause:** the second trial gave the row the country `FR~`, which the emitted field cannot hold. The check took any exception as proof that the new value depends on the old one. A fold that parses or checks the old value did the same.

**Fix:** a trial that throws has shown nothing, so the record stays a letter. Altering values only within their fields' sizes would have mended this job, but not one that parses the value.

**Cost:** a fold that does depend on the old value, but refuses the altered one, needs `--out-of-order` for a row that has been written since. An example is a count that is kept as text.

**Test:** `OvertakenLettersTest.aFoldThatOnlyChecksTheOldValueStillOverwritesIt`.
