# A resent letter lost its value after a rename in three steps

Found by a model testing the clients.

**Showed:** a job read `cents`, then `cents` and `amount`, and then only `amount`. An event with `cents` became a dead letter under the second job. Under the third, `dead-letters resend` applied it as 0 and deleted the letter.

**Cause:** the engine took a letter to lack a gained field only if the letter's bytes ended before that field. This letter had `amount` packed as 0.

**Fix:** letters are judged by the same pairs of fields as new events, those of `Rename.allIn`. A letter stays if it has a value in the dropped field, and the default in a successor. Only read tasks use the rule, so lineage replays as before.

**Cost:** a letter does not show whether its sender gave a default on purpose. So a letter with a value in an unrelated dropped field, and a real 0 in a field that was added later, also stays until a job declares both.

**Test:** `RenamedFieldTest.soDoesOneThatWasMadeWhileTheJobReadBothNames`, which failed before the fix.
