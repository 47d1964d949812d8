# A restart, or `job pause` and `job resume`, ends the alarm about a renamed field for good, while the zeros go on

Found by a model testing the running system.

**Showed:** Kafka producers rename a field that some records have lacked, or whose old and new names once stood in one record. The field counts as its default. `status` notices the first case only after 100 records, forgets it at a restart, and misses the second.

**Cause (read):** kafka/source/FieldWatch.java, `onAbsent`: `hasCome` asks whether this reader has seen the field. `FieldHistory` stores that a field was lacked, but not that it ever came. By reading, every change of members or of the source's settings makes a new reader too.

**Fix and tests:** with [the rule for renamed fields](kafka-renamed-field-is-zero-and-healthy.md).
