# After the manual's rename, Kafka records with the old name counted as 0

Found by a model testing the fixes of 0.8.0.

**Showed:** a job read `cents` and `amount`, with both in `missing`, as the manual says. The next deploy dropped `cents`. Records that still had that name counted as 0, without a dead letter.

**Cause:** the parameter outlasts the deploy, and `amount` in it was taken as the operator's word that the fields are unrelated. `Spellings` did so, and `FieldWatch` did not even ask it about a record that lacked only fields in `missing`.

**Fix:** only the added name without the dropped one says that the fields are unrelated. `MissingParameter` has that rule, and `FieldWatch` shows `Spellings` every record that lacks a field and has an unread name.

**Cost:** a job that drops a field which `missing` names must take it out of `missing`, if records with that field lack an unrelated one that was added later. Otherwise they become dead letters, whose cause gives the parameter.

**Test:** `FieldWatchTest.soDoesOneWhileBothNamesAreStillInMissing`, which failed before the fix.
