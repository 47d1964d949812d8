# Dropping an unused field makes dead letters of sound Kafka records

Found by a model testing the fixes of 0.8.0. A part of it is open.

**Showed:** all records had `agent`, and one in ten had `coupon`, which a deploy had added. A later deploy dropped `agent`. Nine records in ten then became dead letters, and nothing had warned of that.

**Cause:** it came with the fix for [records that a rename zeroed](kafka-waiting-records-zeroed-by-rename.md). `Rename.allIn` pairs a dropped field with every field that a deploy has added after it.

**Why no rule can tell:** a rename from `dollars` to `cents`, in which one producer in ten sends both names and the rest only the old one, has the same deploys and the same kinds of record. Types and values do not help, since the manual asks for a new name when a type changes. A rule that applied these records would count those as 0, and only a dead letter can be resent.

**Fix:** the deploy asks the operator, before any record becomes a letter. `RenameSample` reads the topic's newest records.

| the newest records | what they may be | the deploy |
| --- | --- | --- |
| Some have both names, a later one only the old, and none only the new. | unrelated fields, or a rename that no producer has finished | is refused, and gives the `missing` that says "unrelated" |
| Some have only the new name. | a rename by the manual, or two optional fields | is accepted |
| Those with only the old name all came before those with both. | a rename in which producers send both | is accepted |
| None has the new name. | a rename with stopped producers, or a very rare field | is accepted |

**Cost:** a deploy that drops an unrelated field needs one more parameter. A rename in which producers send both names is refused while the newest records show a producer that does not.

**Left:** unrelated fields in the last three rows still give dead letters. So do those of a rollback, of a deploy that cannot reach the brokers, and of a field that was dropped under 0.7.0.

**Test:** `RenameSampleTest`, whose first test failed before the fix. Its `expectedToFail` test shows what is left.
