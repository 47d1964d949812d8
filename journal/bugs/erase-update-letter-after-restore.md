# After a restore, `erase` took an update's dead letter for one of another table

Found by a model testing the operator's tools.

**Showed:** a backup was restored under a job that numbers its tables otherwise. Erasing viewer 42 deleted the letter of an update of video 42.

**Cause:** the letter's record has its table's number, which `LetterOwners` looked up in the new catalog.

**Fix:** it takes the table's name from the letter's cause, where every release has written it.

**Test:** `LetterOwnersTest`. **Cost:** none.
