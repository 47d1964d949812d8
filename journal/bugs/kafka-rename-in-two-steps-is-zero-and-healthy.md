# A field that producers rename in two steps counts as 0 for good, and `status` is healthy

Found by a model testing the running system.

**Showed:** Kafka producers rename a field that some records have lacked, or whose old and new names once stood in one record. The field counts as its default. `status` notices the first case only after 100 records, forgets it at a restart, and misses the second.

**Cause (read):** kafka/source/FieldWatch.java, `strangers` and `otherSpelling`: a name that has once come beside the field is never suspect, and `onAbsent` reports nothing without a suspect. By reading, a field that is just removed goes the same way.

**Fix and tests:** with [the rule for renamed fields](kafka-renamed-field-is-zero-and-healthy.md).
