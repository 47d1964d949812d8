# A second rename of a Kafka field zeroes its first name

Open. Found by a model testing the fixes of Kafka sources. No fix has been tried.

**How it shows.** `cents` becomes `amount`, and later `total`. The operator gives `missing` as each refusal advises, and so ends with `amount,total`. A record with `cents` then counts as 0, with no dead letter.

**Cause.** `MissingParameter.objectionAfter` offers the value for "renamed to 'total'" without carrying over the renames that led to `amount`. The pair of `cents` and `total` so counts as unrelated.

**Test.** `MissingAdviceTest.expectedToFailTheAdviceAboutASecondRenameLeavesTheFirstInForce`.
