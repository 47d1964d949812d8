# Committing twice an interval, and the time after the tick

All figures are from five nodes on six cores of a virtual machine, with the load on the other two. [Another entry](earlier-failure-runs.md#pauses-overload-and-bulk-work) has the results of the scenarios.

## The switch

| option | so |
| --- | --- |
| Halve `interval`, and set the stale mark apart | The interval is fixed for a cluster's life. Released clients, the dashboard, alerts and both checkers all take the mark for two intervals. |
| **Tick twice an interval** | Nothing outside need know. Only what is counted in epochs changes. |
| Tick twice only after a hiccup, or beside bulk input | The slack would come free. But a caller's key lives for a number of epochs, and would be forgotten early. |

A caller's key gets twice the epochs, and answers state half of them, since clients multiply by the interval. Ids that clients make up keep their number of epochs: if nodes disagreed on that number, a retry could be applied twice.

| `pauses` at 0.2x | tick to commit | stale reads | cores | disk bytes an event |
| --- | --- | --- | --- | --- |
| once an interval | 125 ms | 0.8% | 2.96 | 125 |
| twice | 89 ms | 0 | 3.38 | 166 |

Half the input takes 70% of the time, so some 50 ms of an epoch are fixed. At this load the switch is far dearer than [the first trial](sizing-epochs.md#slack) suggested. At 0.375x it cost no processor time that could be seen, and a seventh more disk. It is off, since jobs are promised batches of one interval.

## Where an epoch's time goes

Each node logged its steps at 0.15x. These are medians over 60 epochs, in milliseconds from the opening, which came some 20 after the tick.

| | first round | second round | lineage written | prepared | committed |
| --- | --- | --- | --- | --- | --- |
| the middle node | 58 | 97 | 103 | 137 | 189 |
| the last node | 76 | 117 | 143 | 163 | 195 |

Writing lineage is about 2 ms of work, yet took the last node 26. The other owners' lineage had reached it by then, and its workers were folding standbys.

**Standbys now leave an epoch alone until their node has prepared it.** With that on in every other epoch of one run, the mean time from tick to commit was 108 ms against 118.
Waiting for the commit would gain little more, and a read that is sent to a standby would wait for the whole fold.

## A pause just after the tick

With epochs of 125 ms, a pause of 300 fits, yet 0.8% of reads were stale. All of it came from pauses that began while a node routed its input. Its timers ran out meanwhile,
so on waking it reported at once and left that input to the next epoch. Such a timer now starts its grace again, and the share fell to 0.2%. That was one stale spell of 140 ms, at the run's first pause, and its cause was not found.
