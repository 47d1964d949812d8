# A new key for a stage in event time turned its waiting records into dead letters

Found by a model testing the operator's tools.

**Showed:** a deploy from `keyBy(viewer)` to `keyBy(account)` succeeded, and all 100 waiting records became dead letters.

**Cause:** the catalog did not hold the fields by which records wait.

**Fix:** it has them in a source that takes nothing, `order:TABLE:held:STAGE`, and a deploy that changes the key or the time is refused. A catalog of an earlier release gets that source with its next deploy, which therefore is not checked.

**Test:** `EventTimeDeployTest.aStageInEventTimeKeepsItsKeyAndItsTime`. **Cost:** such a change needs a new name for the stage, even if nothing waits.
