# The watermark jumped when `advanceWhenIdle` came back

Found by a model testing jobs' features.

**Shows:** a deploy leaves `advanceWhenIdle` out, and a rollback brings it back. The watermark jumped by all the time between, so sessions closed and the next event was late.

**Cause:** the time of the last event is noted only while a job declares idleness, and the old note stayed in the clock's row.

**Fix:** a job without idleness clears the note at each tick, so the silence starts anew when idleness returns. It belongs to the revised rules.

**A fix that failed.** At first, a deploy's first tick kept the note only if the watermark showed that the last tick had gone by it. An independent check found that this also dropped a good note after a restore, or a deploy soon after a restart. An idle source's watermark then stood still for as long as it had been idle.

**Test:** `WindowsTest.idlenessThatComesBack…`.
