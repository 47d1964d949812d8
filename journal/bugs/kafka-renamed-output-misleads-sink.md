# A renamed output or field misled its sink and its readers

Found by a model testing Kafka.

**How it showed.** After a deploy renamed the field `banned`, each ban reached Kafka with `"banned":false`. After a deploy renamed the output, the topic got nothing, and nobody was told.

**Cause.** The catalog keeps dropped outputs and fields, and JSON showed every field of the catalog.

**Fix.** The JSON of a record leaves out the fields that were dropped in the record's epoch, and those that came only later. A deploy that drops an output which has a sink needs `--drop sink:OUTPUT`.
Leaving out the fields that are dropped now was rejected, since older records have true values in them.

**Cost.** A check for each field, only in outputs that have had a field dropped.

**Elsewhere.** In Java such a field gave its default, and now has no name in those records. Records from a backup showed the default too, since their epochs are gone. They now go by their batch times. `OutputsTest` and `OutputRecordsTest` show both.

**Tests.** `ChangingAJobTest.anOutputsRecordShowsOnlyTheFieldsThatItWasGiven` and `IdleSinkTest`. The cases on dropped fields in `OutputRecordsTest` and the test kit's `OutputsTest` were seen to fail with the fix switched off.
