# Dropping an unused field makes dead letters of sound Kafka records

Found by a model testing the fixes of 0.8.0.

**Showed:** all records had `agent`, and one in ten had `coupon`, which a deploy had added. A later deploy dropped `agent`. Nine records in ten then became dead letters, and nothing had warned of that.

**Cause:** it came with the fix for [records that a rename zeroed](kafka-waiting-records-zeroed-by-rename.md). `Rename.allIn` pairs a dropped field with every field that a deploy has added after it.

**Why no rule can tell:** a rename from `dollars` to `cents`, in which one producer in ten sends both names and the rest only the old one, has the same deploys and the same kinds of record. Types and values do not help, since the manual asks for a new name when a type changes. A rule that applied these records would count those as 0, and only a dead letter can be resent.

**The fix of 0.8.0** judged the topic's newest records at the deploy, and asked the operator if they looked doubtful. It missed two optional fields, rare fields, rollbacks and silent brokers.

**Fix:** [Declared field names](../declared-field-names.md). Every deploy that drops a field is asked, whatever the topic holds.

**Test:** `NameRuleTest.anIgnoredNameLeavesTheFieldProtected…` and `FormerNamesTest`.
