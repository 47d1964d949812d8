# A restored sink lost a record that Kafka had refused after the backup

Found by a model testing the Kafka sink.

**How it showed.** A backup was taken while the broker was down. The first cluster then made a dead letter of a large record, and was lost. After the restore, the record was in neither the topic nor `dead_letters`, and `status` was healthy.

**Cause.** The restored sink took over a cursor that had passed the record. The record's letter was newer than the backup.

**First fix.** The cursor in Kafka lists the refused records that have not been resent, each by its epoch and a checksum. Before a restored sink saves its first cursor, it makes a letter of each listed record that the backup has, unless the letter is there already.

**Cost.** The offset's metadata grows by about 17 characters for each such record. At first, [a letter that had been deleted came back](kafka-restore-revives-discarded-letter.md) in a restore.

**What that left.** Kafka keeps 4,096 characters with an offset, so the list has only the newest 100 records. A cursor of 0.7.0 has no list, and the first restore's sink writes over the list that a second restore would need. [A letter that was resent after the backup](kafka-restored-letter-resent-twice.md) can still come twice.

**Second fix.** The list is gone. [A sink waits at a refused record](../a-sink-waits-at-a-refused-record.md), and a restored sink asks before it takes over a cursor that has missed records.

**Tests.** `SinkPumpTest.aRestoredSinkWritesAnyNumber…` and `.everyRestoreLearns…`, and `RestoredSinkTest.eachRestoredSinkStops…`.
