# Windows as a table's fields

## The problem

A trending job needed hand-written panes, a HyperLogLog and a histogram in a bytes field: 75 lines, against 25 of Flink SQL. Its stage in event time cost 9 µs an event, because each record waited in a row and was folded in time order.

## The API

What is said of the peers here is from memory, but for the Flink query, which was run.

| peer | its window | why we differ |
| --- | --- | --- |
| Flink SQL | `HOP` and `TUMBLE` give a row for each key and finished window. Late events are dropped. | A service wants one row with the present figure, and must be told when that has fallen to 0. |
| Kafka Streams | A store keyed by key and window, updated at once, with a grace period. | The reader has to work out which window to ask for, and cannot rank. |
| Tecton | A feature is a function, a column and a length, over tiles that are merged at the read. | The nearest, and our model for the declaration. It has no ranking or changes. |

So a field is a function of two things only, the events that have arrived and the clock. That one rule needs no case for late events, and so no dead letters for them.
The default covers the step in which the clock stands, so that an event in batch time counts at once. `complete()` gives SQL's finished window.
One window has one span. With several spans in one row, a step of 10 s would rewrite an hour's sketches.
Only integers are summed, since a sum of doubles depends on the order of merging.

## Where the panes live

In the job's own row they would have been deleted, exported and erased for free. But a viral video's panes take 100 KB, and its row is the one that is read most. So they have a table of their own, and the engine has two hooks: a delete empties the panes, and an import leaves the fields alone.

A fold cannot be told the watermark, since a replay has none. So only the timer's firing, which is in lineage, carries the clock.
A row is limited to a megabyte, and a replay may run hours ahead of the watermark. A crowded key's cells therefore go through the existing buffer for event time, which has pages and pushes back.

## Timers, or working it out at the read

`WindowBenchmark` runs the engine alone on one thread, with examples/windows and Tidewater's skews, and times the processor. The machine was busy, and each figure is from one run. The plain Tidewater job takes 0.5 µs an event there.
These are for a full hour, at a 200th of Tidewater's events and keys, so that a key is as busy as at full size.

| | timers | [at the read](../experiments/windows-at-the-read) |
| --- | --- | --- |
| an event | 3.1 µs, later 2.5 | 1.3 µs |
| a point read, with the events' skew | that of any row | 370 to 470 µs |
| ranking by `views_5m` | that of any ranked field | 2.8 µs for each row of the table |
| `changes()`, watches, look-ups, conditions | work | would miss every fall |

Tidewater reads a video for every 20 events, so the reads would add about 20 µs an event. A cache of totals would shrink that, but it is the timers' design again. Timers won.
Their price is a burst at each step, in which every key with a pane that enters or leaves is packed.

## What each change gained

| change | µs an event |
| --- | --- |
| First form: append cells to a log, and merge the packed totals and the log in each epoch that touches the key. | 2.6 to 3.5 after only a minute, and rising |
| A summary of each field that a cell changes in place. | 2.1 to 2.5 after a minute |
| Keep the row's slot when it is packed. | No gain that showed above the noise. Moving rows fell from about 17% of the samples to 7%. |
| Do not merge the few cells of a sketch before they reach the row. | Not measured alone. |
| A loop for each aggregate in packing, and copying the panes that cannot shrink. | At a full hour, from 3.1 to 2.5. The second run had a 1,000th of the load, so this is rough. |

I had guessed that merging the totals in each epoch would be cheap enough. It was over half of the time.

With `dev` and `ingest` of two CSV files of 5 million events, each half an hour of event time, the server took 6.0 and 6.4 µs an event. The Tidewater job took 2.0 and 1.7.
**So the aim of a third of Tidewater's events for each core is missed:** it is 0.26 to 0.33 there, and 0.2 in the engine alone. Packing is the largest part. Next would be to subtract the leaving pane from sums and histograms, and to pack only the newest pane.
Five cold nodes on three cores took in only about 50,000 events a second in their first minute. That run had no control.

[Flink SQL](../experiments/windows-in-flink-sql) had not finished the first of those files when it was stopped, after 306 s of processor time. Its window operators took 257 s of that. So it needs over 50 µs an event, against our 6.
That is one run beside other work, with default settings for its state. It counts viewers exactly, since it refuses the estimate in a stream, and has no percentile. It also gives every step's result, while we give only the newest in each epoch. The comparison needs a quiet machine, and someone who tunes Flink.

## The sketches

A HyperLogLog of 4,096 registers is 1.6% off, so one large video in 500 would miss 5%. It also miscounts ten viewers by 10% in one case of a hundred. So there are 8,192 registers, and up to 1,024 of them the cells keep 14 more bits and are counted.
A cell that a newer step dominates is dropped, which hash4j's sketches cannot tell. The histogram has 32 buckets for each doubling, in integer arithmetic, so all machines agree.

## What went wrong

- The firing could fail when 16 quantiles outgrew their field, which would have frozen the key. All limits are now checked when a job is declared or a record arrives.
- A new kind of duty in the catalog would have reached clients of the last release, which do not know it. Windows' duties are now worked out at the deploy.
- The test kit called a viral key's job not deterministic, because the form of its panes depends on how records were grouped. It now compares the fields, and not the panes.

## What stands in the way of a third

`WindowBenchmark windows.jar 500 9600 1200`, beside other work, took 3.1 µs an event at a full hour, against Tidewater's 0.54. So the engine alone is at 0.18, and would have to halve its time. No one part is half of it:

| part | share of the samples |
| --- | --- |
| packing, when a pane enters or leaves | 27%, half of it for the distinct count |
| adding cells to the log and the summaries | 25%. Most of it is cache misses, and saving the overwritten sections of a wide row. |
| timers, and reading the values off the summaries | 17% |
| mapping and combining at the senders | 13% |

Taking a leaving pane out of the summaries, in place of packing, should save about half of the first. For a distinct count, each cell would keep the rank that its register falls back to, and the log would be applied again.
The rest is paid for each key and epoch, so it falls only if a key's fields are written less often than in every epoch.
