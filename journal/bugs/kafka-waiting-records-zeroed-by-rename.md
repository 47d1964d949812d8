# Records that waited in Kafka during a rename counted as 0

Found by a model testing the clients.

**Showed:** a deploy renamed `cents` to `amount` while 100 records with `cents` waited in Kafka. They were applied with 0, and left no dead letter.

**Cause:** only the decoder of a resend knew the renames that deploys had made. The live reader did not.

**Fix:** both use `Spellings`, which now also knows the renames. A record with the dropped name and without its successor becomes a dead letter, unless `missing` names the successor. No partition waits.

**Cost:** a job that has dropped one field and added an unrelated, optional one must name the new field in `missing`.

**Test:** `FieldWatchTest.aRecordWithANameThatADeployHasReplacedBecomesADeadLetter`, which failed before the fix.
