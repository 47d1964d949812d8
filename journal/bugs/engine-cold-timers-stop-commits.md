# Timers of cold rows that fell due together stopped all commits

Found by a model testing the engine.

**Showed:** 100,000 rows of 16 KB, most of them cold, had timers for one time. None fired, and no epoch committed again.

**Cause:** the timers' budget counts timers, and each firing fetched its row. The queue also fetched up to 2,048 due rows ahead, whatever their size. The epoch was aborted, and every try took the same timers.

**Fix:** [that of cold deletes](engine-cold-delete-stops-commits.md). The queue now only names the rows that it expects to open. Charging each timer its row's length was not needed, and would have made timers late that fit.

**Elsewhere:** timers that pile up in an outage, and those that a jump of event time releases, take the same path.

**Test:** `ColdWorkTest`.
