# A Kafka source went on where that could lose records

Found by a model reading the code. There were three ways.

**A record over 1 MB that could not be decoded** became a letter with only its first 64 KiB. Once Kafka's retention had passed, the record was gone. The partition now stops before such a record, until the job is mended or `oversized=skip` is set. One compressed record can therefore stop a partition, which [an earlier fix](kafka-inflating-records-end-nodes.md) had let go on.

**A log with none of the last eight records** was read on with a note. A restored log looks the same as a compacted one there, and its records below the old offset were skipped. The partition now stops, until a rewind or `unverified=read`.

That also stopped every source of a busy compacted topic after a pause, and operators would have set `unverified=read` for good. So a topic whose policy has `compact` is read on, if Kafka's check of the leader epoch passes, and the log has newer timestamps only after the reading's place.
A restored log passes that only if it has reached the same leader epoch and offset again, compaction has removed all eight offsets, and the records that it kept below them carry old timestamps. [A later fix](kafka-restored-compacted-log-skipped.md) replaced that rule.

Another such log is read on: one that begins exactly where the reading stands. Every quiet topic comes to look so, and stopping would have called for an operator at each restart. If that log were another one, its earlier records would already have been deleted by Kafka, so a stop could save none. The note stays.

**A broker before Kafka 3.1** is fetched from by the topic's name, so a consumer could read a remade topic until its next refresh of metadata. After each such fetch, the reader now asks the brokers for the name's id before it uses the records. A broker before 2.8 has no ids, and the manual says what to do.

Tests: `KafkaSourceTest.aRecordThatInflates…`, `LostLogTest.aLogThatHasNone…` and `aCompactedTopic…`, `LogCheckTest` and `TopicWatchTest`.

With a real broker of Kafka 3.0.2, the source read a topic and stopped when that was remade while the nodes were frozen. But so did 0.8.0, in three of three tries, so the third way has only been shown in the unit test.
