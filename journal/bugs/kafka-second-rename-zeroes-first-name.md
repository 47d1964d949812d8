# A second rename of a Kafka field zeroes its first name

Found by a model testing the fixes of Kafka sources.

**How it shows.** `cents` becomes `amount`, and later `total`. The operator gives `missing` as each refusal advises, and so ends with `amount,total`. A record with `cents` then counts as 0, with no dead letter.

**Cause.** `MissingParameter.objectionAfter` offers the value for "renamed to 'total'" without carrying over the renames that led to `amount`. The pair of `cents` and `total` so counts as unrelated.

**Fix.** [Declared field names](../declared-field-names.md). `missing` no longer says anything about renames, and the catalog follows chains of them. A value of `missing` that 0.8.0 advised for a second rename no longer denies the first.

**Test.** `NameRuleTest.everyFormerNameGivesItsValue…` and `itsAdviceAboutASecondRename…`. The second case was an expected-to-fail test of 0.8.0.
