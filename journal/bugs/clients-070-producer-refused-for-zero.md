# A producer of 0.7.0 is refused for a field that it gives as 0

Found by a model testing the fixes of 0.8.0. It ended in 0.9.0, whose nodes [refuse that client](../old-clients-are-refused.md). The rest of this page describes 0.8.0.

**How it shows.** A job has added one field to a source, and dropped another. A Java producer of 0.7.0 still sends the dropped one, and gives the added one as 0, false or empty. Its batch is refused as misnamed.

**Cause.** That client does not say which fields it was given, so `OutdatedBatches` takes a packed default for an absent field.

**Fix.** For that client, a dropped text without a digit no longer counts as a misnamed number. So `browser=firefox` beside `discount=0` is taken, while `price=$5` beside `cents=0` is still refused.

**Cost.** If a deploy replaces a word by a number, as `priority=high` by `level`, such a producer's events get 0 for that number, as they did under 0.7.0.

**What has no right answer.** Let a deploy drop the integer `a` and add the integer `b`. The client of 0.7.0 packs `a=5, b=0` to the same bytes as `a=5` alone, and the catalog is the same whether `b` is a new name for `a` or unrelated. Taking the first event therefore takes the second, and [counts its 5 as 0](clients-old-producer-zeroes-renamed-field.md) after acknowledging it. That bug was worse, so the refusal stays.

**Test.** `OutdatedBatchesTest.aWordIsNoMisnamedNumber…`, which failed before the fix. A script that sent the first example with 0.7.0's own client failed before the fix, and passed after it. `bugs/clients-070-producer-refused-for-zero` now sends a dropped number, which is still refused, and `expectedToFailAnEarlierClientMayGiveTheNewFieldAsZero` shows the same.
