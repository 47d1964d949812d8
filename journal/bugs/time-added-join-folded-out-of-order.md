# A running join that a deploy added to a table was folded behind its rows

Found by an independent check of [the fix for added sources](time-added-source-folded-out-of-order.md).

**Shows:** a deploy sends the records of a running join to a running table in event time. A row got 12:00, 12:05, and then the join's 12:00, with no dead letter. A record that waited in an earlier stage at the deploy did the same.

**Cause:** a table's time is held back by its feeders: by what they still owe, and by a join's distance. A new feeder that has run sets that time back. Moving a clock does not help, since the records are already under way.

| option | verdict |
| --- | --- |
| Keep the table's time at the deploy as a floor, and make dead letters of older records. | That time depends on the debts of all nodes, and only rows outlast an epoch, so it needs a new field. Every left record of the join's last distance would become a letter, and resending those gives the same wrong order. |
| **Refuse the deploy, and name `--drop order:TABLE`.** | Chosen. No order of those records is right, so the operator decides before any is folded. A new table takes them in order. |

**Fix:** each deploy records the feeders of each table beside its clocks. `DutyChange` refuses a deploy or rollback after which a table that has run has a further feeder that has run too. It counts feeders behind other stages as well. A new table or a new feeder needs no flag. The fix takes effect when the upgrade is finalized.

**Cost:** it also refuses when nothing happens to be under way, and when the fold only adds up. The controller cannot see either.

**Test:** `AddedFeederTest`, and [the scripts](../../bugs/replaced/time-added-join-folded-out-of-order).
