# Open leads

No test shows these. Each was seen once, or only read in the code, by a model. A confirmed one moves to the README's known issues.

## Possible loss or wrong answers, only read

- A backup's place that is copied together with its `data` link shares that data, and `--keep` in one deletes the other's. A backup that is moved into a subfolder counts as deleted.
- A first cluster that goes on writing after a restored sink has started repeats records in Kafka. Brokers before 3.1 can hide that a topic was made anew.
- A rename of a source's field is not recognised if the remaining name is the older one.
- Dropping a `copyOf` needs no flag, and leaves a frozen table that reads as fresh. Of two copies whose changes look each other up, the first sees the second empty. Two rival pumps may make a follower look fresh.
- A table that had the name of one of `main`'s `SOURCE_time` tables before the upgrade stays hidden.
- A bare epoch of one job is taken as it is by another job's `advanceTo`. A listing's cursor does not name its job.
- An old producer's events get the first value of a new choice. Raising the lateness by a deploy can make conforming events late.
- A leftover batch of `WriterSpill` may write an erased row to disk. A second pass of a Redis pipeline just after a stall may give an old row unmarked.
- After an upgrade from 0.6.0, `extract` may take a row that only an event timer keeps for expired.
- Only clients check a capped list. `erase` says "gone" while a key stays in other rows' fields.

## Possible stops, only read

- Saved updates whose derived rows fit neither in memory nor on disk stop all commits. So can rewriting many cold rows while the spill disk is full, and a burst of deletes with `epoch-size` far below `pending-update-size`.
- A loop that emits without end behind a filter that rejects everything never reaches the limit.
- A restore of a job whose Kafka config provider lacks its file is refused until the file is there.

## Seen once

- After a job's processes were killed, with cold rows on four overloaded cores, reads were still stale 126 s later. No control was run.
- After a power cut of all on overloaded cores, two nodes of 0.7.0 stayed out until the clients stopped. Peers' handshakes pass through the clients' event loops, and time out after 5 s.
- `--keep` deleted the target of a `latest` link, and the dangling link then blocked pruning.
- `import` into a paused job had not returned after 25 s. `client.table()` kept the old order of fields after a table was made anew. A note in `status` listed dropped Kafka fields as both arriving and not arriving.
- An output that is read with `from=999999` claims to be complete through epoch 999998.
- [Earlier](admitted-bugs-and-leads.md): some streams lagged throughout one run on many machines, service levels were missed at the end of an hour's run, and one simulated cluster did not settle.
- In [timetable A](final-check-of-promises.md#timetables), one producer had no commit for 120 s. Epochs [stalled for 8 s](../docs/performance.md#failures) after one repair. With seed 9447 of 0.7.0, two nodes did not end a scrub.
