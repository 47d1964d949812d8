# A sink's letter that was resent after the backup is written twice

Found by a model testing the Kafka sink.

**How it shows.** A backup holds a `(sink)` letter. The first cluster resends it, and is lost. `dead-letters resend` in the restored cluster writes the record to the topic again.

**Cause.** The sink's cursor in Kafka does not say which letters have been resent.

**Rejected.** The cursor [lists the refused records that have not been resent](kafka-restored-sink-loses-refused-record.md). But that list is bounded, and lacks the letters of 0.7.0. Deleting each letter that it lacks would lose records.

**Fix.** [Sinks make no letters](../a-sink-waits-at-a-refused-record.md), and `resend` keeps a stored letter that came with a backup until the user says that the topic lacks its record.

**Tests.** `LetterCauseTest.onlyALetterOfThisCluster…`, `SinkOutageTest.aStoredLetterIsResentOnlyIf…`, and the script `bugs/replaced/kafka-restored-letter-resent-twice`.
