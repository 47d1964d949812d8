# `follow --from now` skipped records after an early stop

Found by a model testing edge cases.

**Showed:** a first run was stopped before its first page, and the next took a new "now".

**Cause:** the cursor was saved only after a page.

**Fix:** "now" is saved as soon as it is known. The other places mean the same in every run.

**Tests:** `OutputChecks.aFollowerKeepsItsNowThoughItGetsNoPage`.

**Cost:** none.
