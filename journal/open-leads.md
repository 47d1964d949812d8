# Open leads

No test shows these. Each was seen once, or only read in the code, by a model. A confirmed one moves to the README's known issues.

## Possible loss or wrong answers, only read

- [The check of a resent record](bugs/admitted-resend-undoes-newer-event.md) stops at a join, a window and a stage in event time that the record reaches in time.
- [The first checks of 0.9.0](first-checks-of-0.9.md#seen-and-not-followed-up) have smaller leads.
- Jedis's `scanIteration` scans replicas too, and so gets each key once for each node. The manual says to scan in plain mode.
- A class that needs over a fifth of the heap fails for good if a greedy record first uses it.
- `erase` does not search other rows' fields, and says so.
- An update can land for 5 s after its port's node was killed, although the caller has seen a broken connection.
- During a rolling upgrade, a cut-off node of 0.9.0 can give an older epoch, marked stale, to a read-only HTTP caller without a token.
- A follower at its memory limit fires timers on an old copy. An erasure's deletes look an old copy up, and an update may find one that is six intervals old.
- A look-up in a table of the same job that is not whole takes that table as it stands. A timer that a later stage sets for a past time fires an epoch later, with no mark.
- After a reboot of all machines that took over ten minutes, the stale marks end if the controller changes. If most machines boot with clocks up to ten minutes fast, rows expire that much early.
- A reader that first asks after a rollback has brought a dropped output back is not told of the gap.
- While timers are paused, a window renews no TTL, so a row can expire although the window has newer events for it. A watched window whose panes fill up in a pause skips past figures.
- Two windows of one table catch up one after the other, so a change may pair figures of different times. After an outage, a fold in batch time first reads a window's figure from before, and a history dates the window's late writes by their epoch.
- Panes that 0.9.0 exported carry no mark of their measure. An export of panes lacks the cells that still wait for the watermark.
- `ingest` takes a file that was overwritten in place, and begins with its old bytes, for grown. It applies a copy that is both reordered and edited again, and a half-written row whose writer is in another container.
- `ingest --same-as` on a reordered copy applies most of its events again.
- `import` resets a field that only some lines lack.
- A letter of a `job.schema` that has gained a field is resent with that field's default. A rename from `due` to `due_at` turns a schema's dates from days into milliseconds.
- `rewind --to` a time past retention starts at the earliest record without a word. A deploy that leaves a Kafka source with one bytes field gives that field the whole value.
- `restore` and `import` date records by the clock of the command's machine. An interrupted `extract` of an output leaves a cut file under its final name.
- `accept-clock` may shorten a `key-lifetime` of over 2,048 intervals.
- A backup that overlaps an erasure can miss a key's mark of the erased row. Resent `(read)` letters of two pipelined streams run in the order of the streams' names, which matters to a fold that depends on the old value.

## Possible stops, only read

- A follower that fills up in the middle of a load, or of a large upstream epoch, holds back the timers that would free it. `erase` is refused for as long as a copy that the table's changes look up cannot load, and may fail after a restore was cut short.
- If even the dead letters of saved updates' changes do not fit, nothing commits until an operator makes room.
- After a node's death among nearly full disks, the repair does not look at the room that is left. The balancer knows no disk sizes. Disks that 0.9.0 has filled, and stores under 128 MiB, have no ballast.
- While a disk stays short and its node cannot be fenced, all nodes checkpoint every 3 s at an unlimited rate, even if that frees nothing. Input can also wait at the reserve while the ballast is still there.
- A browser's watch that resumes at a cut-off node gets 503, which ends its `EventSource`.
- Timers fire while all input waits for checkpoints, so timers that keep setting themselves can add lineage past its budget.
- Three voters that get SIGTERM together, while fewer than five nodes stay, keep their votes and exit with 1. The quorum is gone until they return.
- If the node that takes over a stuck worker's partitions is sick too, it is not fenced, and epochs wait.
- In a job without expiring rows, a quiet standby keeps the tombstones of deleted rows.
- A thread that `main` starts keeps its version's static data, so repeated deploys can fill the heap. The heap's guard does not check methods of over 8,000 bytes.
- Before the guard refuses a record, it clears soft references by an allocation that must fail. If the heap fills up just then, the collector may refuse a thread of the node too, which ends the node. A record may still wait 30 s for heap if it blocks the heap's holder through a semaphore or a chain of locks.
- A named job's first jar still goes through the control log in one record.

## A wrong check in the simulator

Seed 3007545 fails on `a7ea07eb6` with "OnTime: timers lag behind both batch time and most calendars". The product is right, and the check is unchanged.

- `Calendars.ticked` forgets a controller's answers whenever that controller sends a tick with another number. When deputies change, the controller sends unconfirmed mail again, and that mail may hold an older tick.
- Here the tick before was sent again after two members had answered. The controller took the lower median of all 12 answers, which ended in 5,006 ms. The check took that of the last 10, which ended in 5,014 ms.
- The 8 ms showed only because the calendars had been stepped back by an hour, so that timers went by them.
- The same slip can make the check skip an epoch, if it is left with no majority. To mend it, keep the answers by controller and tick, and look them up by the opening's tick.

## Seen once

- On 30 servers, [one load machine's streams stayed up to 9 s behind](overlap-on-a-fleet.md#the-biggest-night) for a minute, while epochs were on time. On that fleet, 0.10.0 had more stale reads than 0.9.0 in three pairs of three.
- The script of [SIGTERM for 15 of 20 nodes](bugs/members-sigterm-of-many-skips-handover.md) failed once after its fix, at low priority on cores that were filled four times over. `status` named no problem, but a node did not answer the export, so no row was compared. Its nodes' logs were not kept. At normal priority, all 15 nodes handed over and were wiped, and every row was there.
- `scenario dead-wide-node` at full size [timed out while it prepared its cluster](measuring-0.9.md#the-node-with-8-gb).
- While every node lost 0.5% of its packets, [a paused owner was still fenced after 58 s](final-check-of-0.9.md). In the same check, a restart of all on starved cores took 196 s to become healthy.
- With a job of 22 tables on five cores, every rehearsal broke off although no client had sent anything.
- Once warm, 68 small servers had [more stale reads than under 0.8.0](two-releases-on-a-fleet.md).
- `faults/upgrade` on `6fa99f037` ended when a node did not answer an export, on cores that were filled ten times over.
- With a witness, one kill of 15 nodes had a burst of Redis reads of up to 555 ms, and steady pauses gave more bad Redis reads than on 0.8.0. A protocol thread that stalls for over 150 ms lets its vouch lapse, which may be the cause.
- On cores that other work had filled three times over, `faults/upgrade --rolling` missed its limit for recovery. A restarted node was fenced as silent and then for pausing, which kept it out for 120 s, and the broker took over 30 s to start.
- In one of two runs of timetable C, a backlog [drained so slowly](timetables-on-one-machine.md) that reads were stale for 32 s.
- In three recorded histories under faults on crowded cores, health had not returned after 45 to 125 s. One was repeated on eight idle cores, with round trips of 20 ms. Reads were then fresh again, but nine partitions were still short of copies after 45 s.
- In the case of [a bulk load that a join makes large](bugs/engine-shuffle-outgrows-memory.md), five nodes took 11.0 and 10.0 GB together, against 7.7 GB in one run of 0.7.0. None ran out of memory.
- A true resend to a dropped source got 400.
- With the named Kafka broker frozen, a reader took 31 s to catch up, and a sink 59 s. Whether reads were marked stale throughout was not checked.
- A backup that met a pause, a resume and a node's death failed with "a job was being deployed".
- A `job rollback` during a restart of all nodes had not returned after 45 s. After a minute of starved cores, batch time was 98 s behind.
- [Earlier](admitted-bugs-and-leads.md): some streams lagged throughout one run on many machines, service levels were missed at the end of an hour's run, and seed 555 found an erased key in lineage.
- In [timetable A](final-check-of-promises.md#timetables) on 0.7.0, one producer had no commit for 120 s. [Two ways to that](bugs/clients-producer-stays-with-busy-node.md) are closed, but neither is proven to be that run's cause. Epochs [stalled for 8 s](figures-before-0.9.md#failures) after one repair.
- Seconds after a cut had healed, `status` was healthy while `job deploy --name` was refused, since two nodes were still fenced.
- `cluster start` took 41 to 47 s after an upgrade from 0.7.0. No control was run.
- On overloaded cores, three Kafka sources believed a wrong date. It did not repeat alone, and the sender may have stalled.
