# The watermark jumped when `advanceWhenIdle` came back

Found by a model testing jobs' features.

**Shows:** a deploy leaves `advanceWhenIdle` out, and a rollback brings it back. The watermark jumped by all the time between, so sessions closed and the next event was late.

**Cause:** the time of the last event is noted only while a job declares idleness, and the old note stayed in the clock's row.

**Fix:** a deploy's first tick keeps the note only if the watermark shows that the last tick went by it. Otherwise the silence starts anew. Starting it anew at every deploy would be simpler, but an idle source's windows would then stand still for as long as it had been idle. It belongs to the revised rules.

**Cost:** a deploy during a silence that is not yet over starts that silence again.

**Test:** `WindowsTest.idlenessThatComesBack…`.
