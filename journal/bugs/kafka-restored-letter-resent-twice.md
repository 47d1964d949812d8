# A sink's letter that was resent after the backup is written twice

Found by a model testing the Kafka sink. It is open.

**How it shows.** A backup holds a `(sink)` letter. The first cluster resends it, and is lost. `dead-letters resend` in the restored cluster writes the record to the topic again.

**Cause.** The sink's cursor in Kafka does not say which letters have been resent.

**Rejected.** The cursor [lists the refused records that have not been resent](kafka-restored-sink-loses-refused-record.md). But that list is bounded, and lacks the letters of 0.7.0. Deleting each letter that it lacks would lose records.

**Tests.** `SinkPumpTest.expectedToFailALetterThatWasResentAfterTheBackup…`, and the script `bugs/kafka-restored-letter-resent-twice`.
