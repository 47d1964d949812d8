# time-added-join-folded-out-of-order (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/time-added-join-folded-out-of-order) shows it.

**Kind:** silent wrong order, for good. The fix of time-added-source-folded-out-of-order does not reach it.

**Promise:** event-time.md, "Each row gets its records and timers in time order, also from several stages".

**Trigger:** a deploy sends the records of a running join to a running table in event time. The row gets 12:00, 12:05, and then the join's 12:00, with no letter. In `run-waiting` the added source's record waits in an earlier stage at the deploy, and its 12:01 is folded after 12:05. Each control has the stage from the start.

**Seen:** 2 of 2 each. Both controls passed.

**Cause (read):** `AddedClocks` moves only sources' clocks. A table's time is also held back by earlier stages' debts and a join's distance (engine/task/Watermarks.java:193), so a new feeder sets it back, with or without a new clock.

**Fix:** when a table gains a feeder, keep the time that it had reached as a floor for `lateBefore` of the new stage, so that older records become letters. Or refuse such a deploy without a flag.
