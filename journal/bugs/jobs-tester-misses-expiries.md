# `JobTester` reported few expiries

Found by a model testing jobs.

**Showed:** 143 of 2,000 in 1,000 epochs, while other keys got events.

**Cause:** the tester rebuilds a partition after each epoch, and each new `Sweeper` began at the same place. A partition that often changed owners would have fared the same.

**Fix:** a new sweeper begins at a place that moves with the epoch, and goes round from there.

**Test:** `ChangesTest.everyExpiryIsReportedWhileInputGoesOn`. **Cost:** none.
