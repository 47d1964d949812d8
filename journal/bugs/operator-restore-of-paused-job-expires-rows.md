# The rows of a paused job vanish when it resumes after a restore

Found by a model testing the operator's tools.

**Shows:** a job was paused and backed up. After a late restore and a resume, its timers fired and their rows expired at once. `restore` had also called those rows expired while they could be read.

**Cause:** a restore dates a firing back to when the first cluster would have made it, unless timers were paused. It knew `timers.paused`, but not `job pause`.

**Fix:** both count. A deploy's decision says so in a new field, so that decisions of 0.7.0 replay as they ran. The count of expired rows, and the comparison in a repeated restore, now allow for paused timers.

**Cost:** one byte in each deploy's decision.

**Test:** `RestoredLifetimesTest.aTimerThatAPauseHeldBackRenewsItsRowFromItsFiring`.
