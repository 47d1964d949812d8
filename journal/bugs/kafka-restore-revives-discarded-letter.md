# A restore brought back a sink's dead letter that had been deleted

Found by a model testing the Kafka sink. It was a regression of [an earlier fix](kafka-restored-sink-loses-refused-record.md), and was never released.

**How it showed.** An operator deleted a `(sink)` letter, and took a backup while the output still had the record. The restored sink made the letter again, and `resend` wrote the discarded record to Kafka.

**Cause.** The sink's cursor in Kafka lists the refused records. The restored sink took every listed record without a letter for one that had been refused after the backup.

**Fix.** Each entry of that list now has an epoch by which its letter had committed. The restored sink makes a letter only if that epoch is after the backup's. For an older entry, the backup's `dead_letters` table is the truth. The epoch may be later than the letter's own, but is never earlier, so no record is lost.

**Cost.** The offset's metadata grows by about 8 more characters for each listed record. No backup format changes.

**Tests.** `SinkPumpTest.aLetterThatWasDeletedBeforeTheBackupIsNotMadeAgain` and `.ofTwoEqualRecords…`. They were written after the fix, and were seen to fail with the comparison of epochs taken out.
