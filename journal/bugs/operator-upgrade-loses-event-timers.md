# After an upgrade from 0.6.0, rows expired with their event timers

Found by a model that checked what the changelog admits.

**How it showed.** Input paused for longer than a table's TTL, and none of 100 event timers fired. After `job deploy --again`, all did.

**Cause.** A timer keeps its row only from its date on, which a deploy records by the timer's name. 0.6.0 recorded none for event timers.

**Fix.** The upgrade gives all of such a job's event timers one date, before any epoch opens. The next deploy hands that date on to each timer.
An automatic deploy was rejected: it runs the job's code, may be refused, and may change the job's plan.

**Cost.** None beyond one more job version.

**Later.** Until that next deploy, a backup does not know which fields are event timers. That needed [a fix of its own](backup-unnamed-event-timer-taken-for-expired.md).

**Test.** `EarlierExpiryTest.anEventTimerKeepsTheRowsThatTheEarlierReleaseStillHad`.
