# Reads were not marked while event timers caught up

Found by a model that tried the product as a new user.

**How it showed.** 50,000 windows were opened at one time, and the watermark then moved on by ten minutes. For ten seconds, reads showed the new watermark beside old windows, and were not stale.

**Cause.** An epoch runs a bounded number of timers. The stale mark knew only of input, and all input had been committed.

**Fix.** Each commit names the tables whose due work in event time is unfinished, with the tables that those feed. A read or query of such a table at that epoch is stale.
Holding back the whole job's freshness would have been less code. But one burst of windows would then have failed the Redis reads of every table, bans included.

An output's log is such a table too, so its pages are marked, and with them the reads of a job that follows it.

**Not covered.** A burst of timers on batch time, which `status` reports.

**Test.** `EventTimeDelaysTest.onlyTheTablesWhoseTimersAreCatchingUpAreStale`.
