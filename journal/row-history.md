# A history of chosen fields

## The problem

"Who banned this account, and when" had no answer. Clients wrote their own `changed_by`, which they could fake, and an output of changes cannot be read by key or time.

## Where a change is recorded

Only the last was built.

| design | why not |
| --- | --- |
| An ordinary stage behind `changes()`. | It adds a round to every epoch, and turns on the ranks that keep order through shuffles, for all of the job's records. Its fields would make changes for the job's own steps, and a function that throws on a change would take the history's record with it. |
| Append at the write, as windows show their fields, in replays too. | No record at all. But a replay would have to see an expired row exactly as the owner did, or the digests differ. And each standby would copy the kept fields at every write. |
| **The owner notes the change, and folds it in the same partition at the end of the table's last round.** | The history has the row's key, so it needs no shuffle. The record is in lineage like a timer's firing, so a standby does nothing for a write that alters no kept field. |

That needed several flows of changes for one table, each with its own fields and dead letters. Indexes and flows of existing rows use the same.

The account was in every logged update already, for idempotency keys. An import's batch has none in lineage, so its cause is `import`, without an account.
Three ways to forge a change had to be closed: the history's import source, its stage's retry source, and a made-up dead letter that names either.

## One row for a row's history

A row for each change would make a listing a scan. So the changes are one bytes field, and the bound is that field's. They are dropped a quarter at a time, since dropping copies the rest.
The row expires after its last change. A timer would free old changes on time, but makes the job one with timers, with their rules for batch time.

## A past time

The answer is the `before` of the first later change, or else the present row. So a history can start at a deploy without copying any row.
Whether a time is still kept depends on the batch time of the read's epoch, and the client's clock will not do: if batch time is ahead, an expired history looks like none. The client asks a node for that time once for each epoch (`GetEpochTime`). The answer has the job's version too, so a client with an old map cannot miss a gap in the history.

A row's making is stored but not listed, if its kept fields have their defaults. Without it, a time before the row would give a row.
