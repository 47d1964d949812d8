# `extract` took a row that an event timer kept for expired

Found by a model reading the code, and confirmed by a unit test. It was not run on a cluster.

**Shows:** after an upgrade from 0.6.0, and until the next deploy, a backup's row that only an event timer kept was marked `"expired"`. So `import` and `restore --restart-lifetimes` left it out.

**Cause:** that catalog has a date for all event timers, but not their names. `ExpiredRows` went only by names.

**Fix:** in such a job with event time, any integer field counts as a possible timer. A row that had expired just before the backup may therefore lack the mark, as one that expires just after it does. Refusing the backup until a deploy was rejected, since it would stop scheduled backups.

**Test:** `ExpiredRowsTest`.
