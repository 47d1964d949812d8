# Joins of two flows

## The problem

Impressions with their clicks took 41 lines: two stages in event time, a timer, and a table with the first record's fields copied by hand. That form kept one record for each key, and so lost a second impression with the same id.

## The design

A join is those same three stages on a table of its own, with nothing new in `core`. Stages in event time on one table already get each key's records in time order. So each pair is emitted once, by its later record, and a timer drops what can no longer match.

| question | chosen | the others |
| --- | --- | --- |
| Where do the records stay? | In one field of an ordinary table, which is spilled, backed up and erased like any other. | Leaving them among the records that wait for the watermark needs no second copy. But a pair could then be emitted only when its whole distance had passed: ten minutes after a click. |
| One field or two? | One, in which each side's entries are linked. | Only a table's last field grows at a constant cost. With two, each record of one side would move the whole row. One unlinked list would make each record pass over all of its own side's. |
| When are dropped entries removed? | Once they are half of the field. | At each firing, that is quadratic for a busy key. |
| How are the fields stored? | Each behind a hash of its name and its type, and not at all if it has its default. | The packed form is 4 bytes a field shorter. But its order depends on the cluster's deploys, so exports and restores would have needed two layouts for each row. |
| How does an erasure know? | The catalog lists the joins' tables, and their entries start as waiting records do. | Without that, a kept impression would make the erased viewer's row again, ten minutes after `erase` had returned. |
| Batch time? | Refused, with a message. | A deploy's checks of the input's fields exist only for stages in event time. Records without times can be given `context.timeMillis()` only in a stage, which has no watermark. |

## A mistake

A later stage in event time first went by the join's own watermark. A joined record with its impression's time was then late for it, but only if the watermark moved in small steps, so the tests passed. A model found that by chaining two joins.
Such a stage now stays behind by the join's distance.

## Checks

`JoinsTest` compares 12 random joins with a nested loop, on skewed events out of order, with many equal times. `JoinOnClusterTest` has a kill, a backup, a restore and an erasure.

## Left to do

A key past 490,000 bytes makes dead letters. Pages, as waiting records have them, would lift that limit. The join's speed has not been measured.
