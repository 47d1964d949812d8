# A restored Kafka log was read on at the old offset

Found by a model testing the Kafka connectors.

**Showed:** Kafka went back to a snapshot while the source was stopped, and 30 of 100 new records were never applied. Status was healthy.

**Cause:** a position is a leader epoch and an offset, and the restored log had reached both again.

**Fix:** a reader keeps a checksum of the last record that it read (`Mark`), and fetches that record again at a start, after a silence and under a new leader (`LogCheck`).
If another record is there, the leader is asked where the logs part. If it cannot say, the topic waits for a start. The mark is stored after its batch has committed, as the offset of a stream without events, so backups carry it and no format changes.
It holds only in its position's leader epoch, since a record that Kafka has lost openly must not stop the reading later.

If no record is there, the reader asks for the topic's `cleanup.policy`. Without compaction a record cannot vanish, so a transaction's marker or an aborted record has taken its place, and the topic waits too.

**Still unseen:** a gap at that very offset in a topic that is compacted, or whose settings the account may not describe. There a consumer gets the same answers from the log that was read, once it has been compacted, as from another. To stop at each would stop sound sources.
A snapshot that is newer than the stored mark, which is an epoch or two behind when a source is stopped under load.
After an open loss, no mark is stored until the offsets have passed the old one. A source that an earlier release stopped has no mark. One other record in 56,250 has the same checksum.

**Rejected on paper:** the checksum in the position itself, which has no digits left. A stream for each leader epoch, which would pile up.

**Tests:** `KafkaSourceTest.aRestoredLogThatHasCaughtUpUnseenWaitsForAStart`, `LogCheckTest`. Its `expectedToFailNorIsThatOfACompactedTopic` shows what is left.

**Cost:** one more stream for each partition, and an empty batch for it in about every second epoch. A reader that starts makes one more fetch. Not measured.
