# A renamed optional field counted as 0 (partly open)

Found by a model that tried the manual's stated exceptions.

**Shows:** `tip_cents` is optional, and producers rename it to `tipCents`. Every record was applied with 0, and `status` was healthy.

**Cause:** an optional field was excused beside any unknown name.

**Why it is hard.** One record cannot tell: an order whose `tip_cents` is now `gratuity` has the same shape as an order without a tip that has a new `locale`.

| option | verdict |
| --- | --- |
| A letter for every unknown name, until `ignores` names it. | Exact, but `optional` would mean nothing. Every job that uses it as the manual says would make letters from the upgrade on. |
| A letter until the unknown name has been seen beside the field. | A second kind of record is never seen beside it, and that is what `optional` is for. |
| A letter at the first new name in a record that lacks the field. | Adding a field to a shared topic would make a few letters in every partition, and letters come back out of order. |
| **The spelling, and then the field's absence.** | Chosen. |

**Fix:** an unknown name with the field's letters is a dead letter at once, and `ingest` refuses such a file. For any other name, `OptionalFields` makes letters once the field has stayed away for 50 records, and ten times its longest earlier gap, while records have a name that is new since it last came. The field must have come 30 times: an independent check found that without this, one purchase before 300 views made letters of the views. Its counts commit with the partition's position, once the upgrade is finalized.

**Cost:** a new kind of record that first comes in a run of over 50 makes letters, until `ignores` names its members.

**Later: no default for a field that is seldom absent.** If the field has never been absent from over ten records in a row, the first record with a new name is a letter already. That is the third option above, with two guards against its cost. The reader first looks through the next 100 records that it has fetched, and one with the field clears the name. And such a field is seldom absent just where a name is added: on a quiet topic with the field in nine records of ten, about one partition in ten makes one letter. Holding the partition until more records come would spare those too, but a quiet partition would wait for good.

**Why the rest cannot be fixed by names.** While two producers send `price` and `cost` by turns, the partition's records have exactly the names that orders and a new kind of event would have. After a time with both names, they have those of an added field and a retired one. A rule that catches either makes letters of all records of the harmless twin, and that rule exists: it is `ignores` in place of `optional`.

**Still open:** if the field is often absent, the records up to that limit get the default. The letters say so. Nothing shows while other producers of the partition still send the old name, or if producers sent both names before they dropped the old one.

**Tests:** `NameRuleTest.anOptionalField…`, `newNamesAndOtherKindsOfRecord…`, `noRecordIsAppliedAfter…`, `aLaterRecord…`, and for the rest `expectedToFailNoRecordIsAppliedAfterSomeProducers…`.
Three tests had expected the advice `missing=` for a name such as `Price` or `watchMs`. That advice gave the wrong rows, so it is gone, and they now use an unrelated name for it.
