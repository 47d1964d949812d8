# Timers and event time

A team that runs Flink could not close a session, because nothing ran for a key without an event. Timers had to keep P1 to P7 through replay,
standbys, aborts, deploys and backups, and cost nothing when unused.

## Where a timer lives

| design | verdict |
| --- | --- |
| A store of its own in each partition, by key and time, as in Flink. | Needs versions for aborts, a checkpoint format, a backup format, an erasure and a way to look at it. Not built. |
| The row's expiry deadline, with a fold in place of the deletion. | One timer a row, and the sweeper finds a row up to 128 epochs late. Expiry gets away with that because a read compares the deadline itself. A timer must act on time. Not built. |
| An integer field of the row (chosen). | Rows already have all of that. A moderator's update can set a timer, which nobody had asked for and which is what a timed ban is. The price is a fixed number of timers for a key. |

No stored format changed, and the protocol learned only that such a job needs epochs while idle.

## Finding what is due

A scan in each epoch costs as much as the rows, and a lower bound for each few dozen rows costs a few dozen cache misses a firing. Neither was built.
The owner keeps a heap of (time, hash of the key), of which only this must hold: a timer that is set has a hint at its time or before. Postponing,
which is what each event of a session does, and cancelling leave the heap alone. It is built again from the rows when hints outnumber them two to one.

**A firing is a record that the owner makes up and puts into lineage.** The rival was to let a replay work out the firings again, which saves 6 bytes a
firing. But then every standby needs the heap, and the budget, the order of the heap and the event time all become part of the stored format. As it is, a wrong
hint can make a timer late, but cannot make a replay differ. A new owner builds the heap in its first epoch, at 0.1 to 0.2 microseconds a row of that table.
An abort puts back the hints that it took, since building all heaps again would have added a scan on every node to every failover.

The first budget was 32,768 steps for each worker, plus two for each record of the task. On a machine with 18 cores, five nodes then fired a million timers in one epoch,
and any other input would have widened it further. It is now fixed for a node, plus the hints that were lately added. A budget in time would fit each machine better, but no seed would repeat.

## Event time

In Flink a record is processed when it arrives, and only timers wait for the watermark. When one epoch holds an hour of a replay, the fold then sees a viewer's next
session before the last has closed, and must keep several windows in one row. Firing the key's own timers before each record does not mend that: within the lateness,
whether the timer has fired still depends on the epochs. So records wait too, and a key's records and timers run in the order of their times. The fold is then a function of the
events alone, and is the same code as on batch time. It costs the lateness in freshness, and a record goes through lineage three times.

The clock could have been the controller's, with reports, a decision and a place in the state image and in backups. It is a row instead, fed by one record from each read task,
and its owner adds it to the first shuffle. So a stage in event time runs in the second round. Waiting records are rows too.

The newest time of any stream would be a simpler clock, but Kafka's partitions are replayed at different paces, and all but the fastest would be late. The slowest
stream needs a rule for those that end. Silence is counted by the epochs that ran, at most a second each: in batch time, a restart in the middle of a replay would have made every stream idle at once.
Letting the clock run on when all input stops was rejected, since a producer's outage would then turn its whole backlog into dead letters.

### A backlog is not silence

At first any stream that gave nothing for ten seconds was left behind. A Kafka partition whose broker was down, a producer in a long pause and input that memory pushed back on
all looked so, and their backlog became dead letters. The nodes knew better, since they work out the same things for the stale mark.

| design | verdict |
| --- | --- |
| Count no silence while reads are stale. | One bit. But a replay is stale throughout, so one empty partition would hold the clock until its end, with all records in memory. And bulk input is never stale. |
| Stop the clock in any epoch that lacks a stream with a backlog. | In a replay of many partitions nearly every epoch lacks one. |
| Never leave a stream behind, as Flink does by default. | Each finished file and each one-off post would stop the clock for good. |
| **Each report names the streams that have a backlog, and the opening carries their hashes.** | The clock's owner makes up a report for each, so lineage has it and no stored format changed. A job without event time sends an empty list. |

A named stream counts for three more seconds, and not for the job's ten. Each deploy and failover names all Kafka partitions for a moment, and with ten an empty one would have
delayed every window by that long. Open transactions were the case that the stale mark does not cover, so a source in event time also asks for the high watermark.

Left open:

- A stream that runs ahead [is now pushed back on](streams-that-run-ahead.md), but one epoch can still bring a key more than may wait.
- A stage in event time folds one record at a time, without the prefetching of a batch. On a busy machine that came to 3 to 5 microseconds a record, against 1 to 1.5 for a timer on batch time.
- A time in the future is left out of the clock, but in a replay a wrong time may be in the past too. It then spoils the rest.
- A union of two sources has no common clock.
