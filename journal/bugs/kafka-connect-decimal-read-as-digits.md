# Kafka Connect's decimals were read as their base 64 text

Found by a model testing Kafka sources.

**Shows:** -26588.24 is `"1234"` in base 64, and was stored as 1234. Most other amounts became dead letters.

**Cause:** only the time types were taken from a JSON value's schema.

**Fix:** `JsonMeaning` also knows Connect's `Decimal`, and rewrites it as a number with the schema's scale. Without a schema nothing says that the text is a decimal.

**A string field keeps the text,** as it does for a time, and that loses nothing. At first it got the number's digits. An independent check showed that a running job's keys then changed at the upgrade, and that a job which decodes the text itself got other amounts.

**Test:** `NameRuleTest.connectsDecimalsAreDecoded`.
