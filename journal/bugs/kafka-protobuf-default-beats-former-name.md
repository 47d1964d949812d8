# A Protobuf default replaced the value under a field's other name

Found by a model testing Kafka sources.

**Shows:** a schema has a field's former and new name, and each producer fills one. With proto2 defaults or enums, `qty=7` was applied as the default of `quantity`.

**Cause:** the reader filled in each absent field's default as it met the field. The event then seemed to have both names.

**Fix:** `Event` puts off the defaults of fields that have another name until the whole value is read. It fills one in only if none of the field's names has a value. That also replaced the separate record of absent fields that `ReplacedValues` kept. A proto3 key, a bounded integer and an `UNSPECIFIED` constant are no longer judged when the other name has the value. Sources without former or replaced names take the old path.

**Test:** `NestedRenameTest.aSchemasDefaultNeverBeatsAValueUnderTheFieldsOtherName`.
