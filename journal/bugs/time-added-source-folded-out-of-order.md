# A source that a deploy added was folded behind the table's rows

Found by a model that wrote jobs from the manual.

**Shows:** a table has been folded up to 12:10, and gains a source whose first event is of 12:00. That event lifted a ban of 12:05, with no dead letter.

**Cause:** a table's time is worked out anew in each epoch from its clocks, and a new clock starts at 1970. A look-up, a window and a source that a rollback brings back had the same fault.

| option | verdict |
| --- | --- |
| Refuse the deploy without a flag. | The flag would only accept the wrong order, and a rollback would need it. |
| Store each table's time. | That time also depends on what earlier stages owe on other nodes. An estimate from the clocks alone is too high, and makes a join's records late. It would also outlast a reset of the watermark. |
| **Move the added clock up to the table's earlier clocks.** | Chosen. All clocks' rows lie in one partition, so one task can do it. Senders get the usual 422, `status` shows the time, and a reset works as before. |

**Fix:** each deploy records the clocks of each table (`AddedClocks`), dated like timers. The first epoch after that date moves the new ones. Dates make that right for several deploys without an epoch between, and for a pause. A job of 0.9.0 has no such record, so the next deploy asks its code.

**Cost:** the source's watermark moves for all its tables. If it had been far behind and fed a table of its own, its events of that gap are refused, or become dead letters. The fix takes effect when the upgrade is finalized.

**Left over:** [a running join](time-added-join-folded-out-of-order.md) whose records a deploy sends to a running table brings no new clock, but sets the table's time back by the join's distance. An independent check found that.

**Test:** `AddedSourceTest`.
