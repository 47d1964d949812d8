# A replaced value was lost beside a null, or under a name that no job had declared

Found by a model testing the clients.

**How it showed.** After `replaces(dollars, "cents")`, a CSV row with `cents` filled and `dollars` empty was applied with 0 dollars. So was a row with only `cents`, if that job was the cluster's first.

**Cause.** The rule looked at names, and an empty cell or a null names its field. It also went by the fields' numbers, which a name that was never declared lacks.

**Fix.** The rule goes by values, and by the declared names. That holds for CSV, JSON, Java and `JobTester`, and in Kafka for JSON, Avro and Protobuf.

**Cost.** A proto3 record with a value in the old field and a true zero in the new one becomes a dead letter. It has the same bytes as one whose producer never set the new field.

**Test.** `EventFileTest`, `FormerNamesTest`, `NameRuleTest` and `NestedRenameTest`.
