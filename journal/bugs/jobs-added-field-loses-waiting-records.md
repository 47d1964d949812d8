# A new `key` field turned waiting records into dead letters

Found by a model testing jobs.

**Showed:** after a deploy that added `plays.key("device")`, 0 of 1,000 waiting plays counted.

**Cause:** `Sequencer` held each waiting record to the running job's rules for events.

**Fix:** it checks only that the bytes are a record (`Shape.withoutRules`). A schema of waiting records also keeps the larger of each size, as a table does.

**Test:** `EventTimeDeployTest.aWaitingRecordIsNotHeldToALaterJobsSizesAndRules`, and the deploys in `EventTimePropertyTest`. **Cost:** none.
