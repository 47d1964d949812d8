# A cursor at "now" skipped a named job's records

Found by a model testing the clients.

**Showed:** A Java reader got empty pages and no gap, until the job's epochs had reached the number of `main`'s.

**Cause:** "Now" became a bare epoch of the session's job, and an unused cursor fitted any job.

**Fix:** The cursor names that job, in a field that unused cursors left empty, and any other job's output refuses it. Finding "now" at the first read was rejected, since that skips the records in between.

**Elsewhere:** `session.advanceTo(record.epoch())` took a named job's epoch for one of `main`, and now syncs, as it does for a producer that was found by name. HTTP, `follow` and sinks already used the output's job.

**Cost:** None.

**Test:** `ClientsAcrossJobsTest.aCursorAtNowFitsOnlyItsSessionsJob`.
