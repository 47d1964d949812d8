# A busy row with a distinct count expired

Found by a model that tried the manual's recipes.

**How it showed.** A table had a TTL of 10 s, and a row got a new viewer every second. Its count fell from about 101,000 to 1.

**Cause.** `add` wrote nothing if the value changed no register of the sketch, so the row was not renewed. The larger the count, the more often that happens.

**Fix.** Such a call renews the row. A renewal changes an epoch's digest, so each job version records whether it has this rule, and earlier versions replay without it.
After an upgrade, the controller gives a job whose rows may expire a new version with the rule, before any epoch opens.

**Cost.** In a job with a TTL, each such call is now a write, so the row goes into the next checkpoint. An upgrade raises such a job's version by one.

**Elsewhere.** Removing an absent item from a list, and cancelling a timer that is not set, did not renew a row either, and now do. Neither makes a row that is missing.

**Tests.** `BuildingBlocksTest.aCallThatChangesNothingRenewsTheRow` and `EarlierExpiryTest`. `ReleasedJobsTest` replays such a count as 0.7.0 wrote it.
