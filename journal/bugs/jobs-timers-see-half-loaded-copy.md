# Timers looked up a copy that was being loaded again

Found by a model testing jobs and feeds.

**How it showed.** 154 of 200 members were cut off for good during a reload.

**Cause.** The gate held back only events, and a reload deleted every row first.

**Fix.** An epoch that opens behind a closed gate does no due work. A saved update cannot be held, so tables whose changes lead to a look-up in a copy refuse updates as busy meanwhile (`GatedTables`). Loading into a second table was rejected: it doubles the memory, and the switch would need an epoch as large as the copy.
The hold is not released at the memory limit, since that would give wrong rows. The awaited feed gets the spare memory of the slowest streams instead, and is never pushed back on.

**Cost.** Timers, expiry reports and those updates wait for a load.

**Elsewhere.** The pump now lets its batches commit before it closes the gate again, so large epochs cannot starve other work. [An update that is saved just before a deploy](jobs-update-before-deploy-sees-empty-copy.md) needed a fix of its own.

**Test.** `FeedGateTest`.
