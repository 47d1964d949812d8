# Reordered choices changed the meaning of waiting records

Found by a model testing the engine.

**Showed:** 90 waiting likes were folded as dislikes, after a deploy that put a constant at the front of their enum.

**Cause:** waiting records had a comparison of their own, by name and type alone.

**Fix:** `FieldChanges` compares the fields of tables, sources, outputs and waiting records. So reordered choices and another vector length are refused, and the longer list of choices and the larger size are remembered.
Fewer choices at the end are accepted, or no rollback could follow a deploy that adds one. A fold that reads such a choice makes a dead letter, as it does from a row.

**Test:** `EventTimeDeployTest.aDeployThatWouldMisreadWaitingRecordsIsRefused`. **Cost:** none.
