# A restored Kafka log was read on at the old offset

Found by a model testing the Kafka connectors.

**Showed:** Kafka went back to a snapshot while the source was stopped, and 30 of 100 new records were never applied. Status was healthy.

**Cause:** a position is a leader epoch and an offset, and the restored log had reached both again.

**Fix:** a reader keeps a checksum of the last record that it read (`Mark`), and fetches that record again at a start, after a silence and under a new leader (`LogCheck`).
If another record is there, the leader is asked where the logs part. If it cannot say, the topic waits for a start. The mark is stored after its batch has committed, as the offset of a stream without events, so backups carry it and no format changes.
It holds only in its position's leader epoch, since a record that Kafka has lost openly must not stop the reading later.

If no record is there, the reader asks for the topic's `cleanup.policy`. Without compaction a record cannot vanish, so a transaction's marker or an aborted record has taken its place, and the topic waits too.

In a topic that is compacted, or whose settings the account may not describe, a gap proves nothing. But compaction adds no record. So a reader also stores the newest timestamp that it has read, and from which offset that holds (`ReadDates`).
At a gap it asks Kafka for a newer record among those offsets, and the topic waits if there is one. With a real broker and a compacted topic, 29 records had been skipped unseen, and now the topic waited. A sound topic whose marked record was compacted away was read on.
A mark is stored only after dates that cover it, and a reader that starts beyond the stored mark begins the range anew. Otherwise records that came out of order could stop a sound source.

**Still unseen:** such a gap, if the restored log's new records are all dated no later than those that were read. A consumer then gets the same answers from the log that was read, once it has been compacted, as from the other.
A snapshot that is newer than the stored mark, which is an epoch or two behind when a source is stopped under load.
After an open loss, no mark is stored until the offsets have passed the old one. A source that an earlier release stopped has no mark. One other record in 56,250 has the same checksum.

**Rejected on paper:** the checksum in the position itself, which has no digits left. A stream for each leader epoch, which would pile up.

**Tests:** `LostLogChecks.aRestoredLogThatHasCaughtUpUnseenWaitsForAStart`, `LogCheckTest`. Its `expectedToFailNorIsThatOfACompactedTopicWithNoNewerRecord` shows what is left.

**Cost:** three more streams for each partition, and about two empty batches for them in each second. A reader that starts makes one more fetch. Not measured.
