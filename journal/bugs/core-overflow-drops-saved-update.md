# An update whose `add` overflows is answered as saved, and is not applied (open)

Found by a model testing the core; the manual admitted it.

**Shows:** with `strikes` at 2^63 - 1, an update that sets `banned` and adds 1 to `strikes` got 200, and `banned` stayed false. A repeat under its key got 200 again.

**Cause:** by reading, a plain update is answered when it is logged, and is judged only in its epoch, where `Folder` drops all its edits. `Updates.answerAsBefore` looks at the verdict only for a conditional update.

**Fix:** not attempted.

**Test:** [bugs/core-overflow-drops-saved-update](../../bugs/core-overflow-drops-saved-update/run), which is expected to fail.
