# A union hid a field that one of its branches had renamed

Found by a model testing Kafka sources.

**Shows:** in a topic of `[Order, Refund]`, `Order` renames `cents`. Each order was applied with 0, because `Refund` still had the name.

**Cause:** a record's names were those of its whole schema. `JsonSchemas` merged the branches of a `oneOf` in the same way, so the last branch's time type counted for all.

**Fix:** each branch of an Avro union has names of its own, at any depth, and a value has those of the branches that it takes. A null has all of them. A JSON value does not say which branch it took, so a value in a field on whose type the branches disagree becomes a dead letter.

**Cost:** a kind of record that lacks a field and has an unknown name is now a dead letter in a union too, until `ignores` or `optional` declares it.

**Tests:** `NestedRenameTest.eachBranchOfAnAvroUnionHasOnlyItsOwnNames` and `aJsonUnionWhoseBranchesDisagreeAboutATimeIsALetter`.
