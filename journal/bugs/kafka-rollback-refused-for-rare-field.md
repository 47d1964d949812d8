# `job rollback` is refused because a rare optional field is not in the topic's 1,000 newest records

Found by a model testing the running system.

**Showed:** A rollback brings back a field that the topic's newest 1,000 records lack. It is refused as misnamed.

**Cause (read):** kafka/common/SourceSettings.java, `newFields`, now counts a dropped field as new, and `KafkaSources.probe` treats a rollback as a deploy. By reading, rolling back a wrong password or broker list checks all fields in the same way.

**Fix and tests:** with [the rule for renamed fields](kafka-renamed-field-is-zero-and-healthy.md).
