# After a nested Kafka field was renamed, records with the old name counted as 0

Found by a model testing the fixes of 0.8.0.

**Showed:** a job renamed `price.cents` to `amount`, as the manual says. Records that still had the old name counted as 0, without a dead letter, in JSON, Avro and Protobuf.

**Cause:** once the job read nothing under `price`, the decoders skipped that object and reported only its name. `Spellings` and `RenameSample` looked for `price.cents`.

**Fix:** the decoders note the members of a skipped object if it once held a dropped field, and `RecordShape.hasDropped` looks among those too. A record that has `price` without `cents` is applied as before, whatever type `price` has.

**Cost:** the names in such a JSON object are looked up, which was not measured. A dropped nested field now follows the rule for plain ones, so it shares [that rule's open bug](kafka-dropping-unused-field-makes-letters.md).

**Test:** `NestedRenameTest`. Its cases for the three formats failed before the fix.
