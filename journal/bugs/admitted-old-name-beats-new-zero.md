# A former name's value beat a true 0 or false

Found by a model that tried the manual's stated exceptions.

**Shows:** `{"price": 0, "cents": 999}` was applied with the price 999.

**Cause:** a packed event does not show which names were given, so a node takes the first value that is not the default.

**Fix:** `EventBatch`, through which every format is packed, still knows. It leaves the former value out if it would beat a given default, and refuses former names that disagree. Other events keep their bytes, so their resends still compare. Avro writes every field that cannot be null, so there a default still yields to the other name. A Java client of 0.9.0 packs as before.

**Tests:** `NameRuleTest.aFieldsOwnNameCountsEvenIfItsValueIsZeroAndFormerNamesMustAgree`. `FormerNamesTest` had asserted the old result, and now asserts 0.
