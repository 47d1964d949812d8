# Windows that run late

## The problem

[The first design](windows.md) made a field a function of the events and the clock's present time. That is right for the present figure, and for nothing else.
Six bugs came from it: late events vanished, a backfill skipped past figures, and rows expired or came back according to when a timer happened to run.
The rule now is that work which runs late leaves the rows and changes that it would have left on time, and that each event counts in a figure or becomes a dead letter.

All of it had to fit catalogs that 0.9.0 made, because finalizing the upgrade only sets a flag. So no stored field, declared stage or round could be added.

## Who judges lateness

The stage that gathers cells runs in the first round, and the watermark is known only from the second.

| option | why it lost, or won |
| --- | --- |
| Gather a round later. | Every record is shuffled and kept in lineage twice, and crowded keys could no longer be sent on to wait. |
| Judge at the sender, by the last watermark that it has heard of. | Input is routed ahead of its epoch, so some late events would pass. |
| Judge at the firing. | A firing may be put off by the budget. It would then call punctual events late. |
| Gather what the key's row proves to be on time, and send the rest to the stage in which cells wait. | Chosen. A key with panes pays nothing, and that stage judges in the epoch of arrival. |

These were weighed by reading, and only the last was built. Its price falls on keys without panes. A small record of such a key waits only until the watermark is within the lateness of its step, which in a live job is no time at all.

## Past figures

A key's timer fires for each time at which its values change, but only if changes, a history or a copy take one of the window's fields. Otherwise nobody could see the figures between.

My first version passed the generated test, and still gave 5, 2, 3, 4, 5, 6 for the six hours of the bug's script. The first figure made the row, and a new row takes its values from the panes, which were five steps ahead by then.
The test had missed this because each of its jobs had a fold that made the rows earlier. A task now counts the figures that are on their way, and the test also draws jobs without a fold.

## Expiry

| option | why it lost, or won |
| --- | --- |
| Make no row for a figure of zeros. | A sliding window's other falls still revive the row, and a row still expires in an outage. |
| Let falls not renew the TTL. | It is the simplest, but rows would expire a window's length earlier than in 0.9.0. |
| Keep the row while the window's timer is due, as for a job's own timer. | Readers and sweepers judge a row by its own fields, and that timer is in another table. |
| Give the row its final deadline at the event. | Chosen. In batch time it is known when the event will leave the window. |

## Cost

`WindowBenchmark windows.jar 500 1200 600` times the processor for a live job in event time whose windows nothing watches. These are its second five minutes. The builds ran in turn on a crowded machine, and one more run of 0.9.0 was starved and gave no figure.

| build | µs an event | of that, in the round with the waiting cells and the firings |
| --- | --- | --- |
| 0.9.0 | 3.4, 3.7 | 1.1, 1.2 |
| now | 4.1, 3.9, 3.7 | 1.5, 1.4, 1.4 |

The two pairs differ by 17% and 2%. Most of that is in the one round, where firings now go through the `Sequencer`. Lineage stayed at 59 bytes an event, and memory at 40 MB.
A backfill of a watched window, and a load in which most keys are new, were not timed. Both must cost more.

## The test

`LateWorkPropertyTest` draws a job from kinds of time, spans, a TTL, a history, a timer and a flow of changes. It runs a day undisturbed, and again with outages, backfills, pauses, epochs without a budget, recoveries and restores.
It compares the rows after each disturbance, the histories, and each window's changes with a naive count. It also finalizes an upgrade in the middle of a day, and replays each run with the job declared in reverse. `-Dseeds` and `-DfirstSeed` run other seeds. Joins, look-ups and outputs are not among its features yet.

## What still differs from a live day

- Two windows of one table catch up one after the other, so a change may pair figures of different times.
- A history dates a window's late write by its epoch.
- While timers are paused, a window renews no TTL. A row that expires in the pause loses its other fields.
- After an outage that is longer than the TTL, an expired row's remaining falls are not shown.
- A fold or timer in batch time reads the figure from before an outage, in the first epoch after it.
- If a key's panes fill up while a sliding window in batch time is paused, the key skips ahead to make room. Each event still counts in a figure.
