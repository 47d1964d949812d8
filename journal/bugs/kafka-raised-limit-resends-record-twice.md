# A record was both in a sink's topic and a dead letter, so a resend doubled it

Found by a model testing the Kafka sink.

**How it showed.** A deploy raised a sink's size limit while the sink was refusing records. Of 30 records, 22 were in the topic and 9 were dead letters. After `dead-letters resend --stage '(sink)'`, one record was in the topic twice.

**Cause.** A sink commits a record's letter in the cluster, and only then saves its cursor in Kafka. A writer that stopped between the two left its successor at the same record, and relied on Kafka refusing that record again.

**Fix.** A record that has a letter for the topic is no longer offered to that topic, except by a resend.

- A letter's cause names the record's place in the output. A new writer reads its topic's letters, and passes over their records. That also holds after a restore, and after a change to another topic and back. The letters of 0.7.0 name no place, so the state of their stream gives the place of the newest.
- A new writer first moves the stream of letters on, and each writer sends a letter only at the offset where it left that stream. So the letter of a paused or closed writer cannot commit after its successor has looked.
- A writer that gets no answer to a letter sends the letter again, and not the record.
- A resend waits until the cursor has passed the records of those letters.

**Cost.** Each new writer commits one empty batch, so a sink cannot start while its job commits no epoch. A new writer also scans `dead_letters`, if its sink has ever made a letter or its cluster was restored, and keeps the places of its letters in memory.

**Still open.** The place of a letter of 0.7.0 is known only while it is its stream's newest, and a backup lacks that stream. If a sink of 0.7.0 stopped for good between a letter and its cursor, a restored sink offers that record again. So does a sink that returns to the topic after another topic has made a letter. `SinkPumpTest.expectedToFailNorIfSuchALetterIsRestored` shows it.

**Tests.** `SinkOutageTest.aLimitThatIsRaisedWhileRecordsAreRefusedDoublesNone` was seen to fail before the fix. `SinkPumpTest.aRecordWhoseLetterIsAheadOfTheCursor…`, the tests after it, and `SinkLettersTest` script each case.

**Since then.** [Sinks make no letters](../a-sink-waits-at-a-refused-record.md), which also ends the case that was still open.
