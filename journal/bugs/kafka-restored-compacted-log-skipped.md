# A source skipped records of a compacted topic that had been restored

Found by a model reading the code.

**How it showed.** A compacted topic was restored while its source was stopped, and reached the same leader epoch and offset again. Compaction removed the last eight offsets that had been read. A new record below them had an old timestamp, and was skipped.

**Cause.** A compacted log was read on if nothing spoke against it.

**Fix.** It now needs a proof. A restored log is the old one up to some offset, and another one from there on. Compaction changes neither a record nor its offset. So if the last record that is left below the reading's place was read, all before it were too, and reading on skips nothing that Kafka has.
The source finds that record by bisection. It knows the record if it is the newest of one of the last 32 keys, or if the broker's clock dated it no later than the last record that was read. Otherwise the partition stops.

**Options that lost.**

- Demanding that each removed record's key comes again proves nothing, since a restored topic's hot keys come again too. The system test is such a case. It would also stop a topic whose tombstones have expired.
- Stopping whenever the last eight records are gone stops every busy compacted topic after a pause.
- A fingerprint for each live key would never stop in vain, but a stream's state has 1 KiB.

**The price.** A partition with keys has 545 more bytes of state in each batch. A topic that was only compacted still stops if its last 32 keys have all come again and an older record is left, unless it has `LogAppendTime`. The README lists that. A state from an earlier release has no keys until records have been read.

**Tests.** `LostLogTest.aCompactedTopic…` and `LogCheckTest`.
