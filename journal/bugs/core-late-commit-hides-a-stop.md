# A commit that came after an outage hid the outage's length

Found by `ClocksTest`, when another change altered its course.

**Showed:** four of five nodes were down for 90 s. Batch time then lagged by those 90 s, so timers and expiry were late, although every machine had measured the stop.

**Cause:** the fifth node heard of the last commit only after the outage, and set its stopwatch as if that commit were new. The controller believes the stopwatch that was set last.

**Fix:** a node sets its stopwatch only while it holds its lease.

**Test:** `ClocksTest.norDoesOneAfterWhichThatMemberFirstHearsOfTheLastCommit`.
