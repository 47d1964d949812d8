# A change on which a function threw could not be sent again

Found by a model testing outputs.

**Showed:** a `map` on a table's changes threw for one update. After the job was mended, `dead-letters resend` kept the letter, and the derived table and the output lacked that change for good.

**Cause:** the letter named no source, so nothing knew the fields of its record or where it should go.

**Fix:** a deploy adds a source `retry:changes:TABLE` to the catalog, which takes no input and keeps the fields of that table's changes. A deploy that alters the fields adds another.
The letter names that source, so `list` shows its fields, and a resend converts it by field name and passes it to the running job's steps.

**Left:** a job that an earlier release deployed has no such source until its next deploy, so that its lineage replays as it ran. Letters from before that deploy still cannot be sent.
Such a letter holds packed values without names, and `before(a)` packs like `after(b)`, so only the jar that made it can read it. For a jar that has been replaced and forgotten, no fix is possible.
For the one that runs at the first deploy after the upgrade, that deploy could load it and keep its fields with its first epoch. That was not built.

**Tests:** `DeadLetterTest.aChangeThatFailedIsTakenAgainByAJobThatAsksForOtherFields`. `expectedToFailSoIsOneThatFailedInAJobThatTheFifthReleaseDeployed` shows what is left.

**Cost:** one more source in the catalog for each table whose changes are taken.
