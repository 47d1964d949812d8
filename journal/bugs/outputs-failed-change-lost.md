# A change on which a function threw could not be sent again

Found by a model testing outputs.

**Showed:** a `map` on a table's changes threw for one update. After the job was mended, `dead-letters resend` kept the letter, and the derived table and the output lacked that change for good.

**Cause:** the letter named no source, so nothing knew the fields of its record or where it should go.

**Fix:** a deploy adds a source `retry:changes:TABLE` to the catalog, which takes no input and keeps the fields of that table's changes. A deploy that alters the fields adds another.
The letter names that source, so `list` shows its fields, and a resend converts it by field name and passes it to the running job's steps.

A job that an earlier release deployed has no such source, so that its lineage replays as it ran, and its letters name none. They hold packed values without names, and `before(a)` packs like `after(b)`, so only the jar that made them can read them.
The first deploy after the upgrade therefore loads the running job once more, and keeps the fields of its changes with its first epoch (`UnnamedChanges`). `list` and `resend` give that source to the letters from that epoch on.

**No fix is possible** for the letters of a job that has been replaced and forgotten. Nor can those of a cluster that an earlier release restored be told from its backup's, whose epochs have the same numbers. Both kinds stay, and are named.

**Tests:** `DeadLetterTest.aChangeThatFailedIsTakenAgainByAJobThatAsksForOtherFields` and `soIsOneThatFailedInAJobThatTheFifthReleaseDeployed`. `expectedToFailSoIsOneOfAJobThatTheFifthReleaseReplaced` shows what is left.

**Cost:** one more source in the catalog for each table whose changes are taken.
