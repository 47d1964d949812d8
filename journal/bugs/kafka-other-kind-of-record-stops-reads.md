# One valid record of another kind stops its partition, and makes all of the job's reads stale

Found by a model testing the running system.

**Showed:** A Kafka record is the first to lack a field, and has a name that the job does not read. Its partition waits, with stale reads, until a later record has the field.

**Cause (read):** kafka/source/FieldWatch.java, `admits`: any unread name counts as the lacking field's new name, and `FieldDoubt` waits without a limit for a later record that has the field.

**Fix and tests:** with [the rule for renamed fields](kafka-renamed-field-is-zero-and-healthy.md).
