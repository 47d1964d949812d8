# What a restore keeps

The manual said that a restore forgot idempotency keys and restarted rows' lifetimes. Both were wrong results that nothing reported: a ban that was
to end at noon lasted another day, and a retry that crossed a move to a new cluster added twice.

## Deadlines

| option | result |
| --- | --- |
| Keep the time that each row had left | A backup that lay for a week would bring back rows that the first cluster had long dropped, while its timers, which are absolute, fire at once. |
| **Keep each row's deadline** | Chosen. The new cluster holds what the first would have held. `--restart-lifetimes` is for whoever wants the old rows back. |

The import source could not gain a field, since a stored catalog must equal the one that its job declares, and a stage in the middle would have shifted the ids in
released lineage. So such a row travels behind a flag, to stages that follow all others.

## Keys

A ledger entry does not name its row, and the new cluster may have other partitions. But a partition is a range of hashes, so an entry goes to each new
partition that overlaps its old one. An id holds its table and row, so a spare copy matches nothing.

| how they get there | result |
| --- | --- |
| A new kind of log entry, with its own replication and checkpoints | A second path through the most delicate code, for something done once. |
| A table that owners look into | A look-up for every update, for ever. |
| **An update that changes nothing, and whose body is the keys** | Chosen. The ledger unpacks it, live and in a replay. |

I expected the stored hash of the body to match after a restore. It does not: the body starts with the table's number, and a restore gives tables new
ones. A retry whose hash differs is therefore compared under the other numbers too, before it is refused.

## Pipes

`ingest` finds that a file has grown by hashing its start again, at lengths that it learns only after the first reading. Asking for them while reading would take a hundred
questions for a gigabyte, each of which waits for a tick. So a named pipe is copied first. `-` stays a new stream each time, since scripts send the same event twice that way on purpose.
