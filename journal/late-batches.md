# Event time refuses what it cannot fold in turn

## The problem

Three scripts showed acknowledged events of ordered streams going wrong under default settings.

| script | what it showed |
| --- | --- |
| a later stage and two sources | The report of a minute had 2 of its 5 sessions, and there was no dead letter. |
| a restart of every machine | 595 of a slow stream's 695 events were dead letters. |
| a stream that pauses for 20 s | About 75 of 100 events got 200 and were dead letters. |

Two known issues belonged with them: one wrong date at the end of a post made the rest of a replay late, and timers fired early after clocks that had been ahead were mended.
No wait can be both long enough for every pause and short enough for an abandoned stream. So the wait only sets how often the clock passes a stream, and the sender must be told when it has.

## Who refuses a late batch

| option | why not, or why |
| --- | --- |
| The stage that finds the record late | By then the batch's other records are folded on other nodes. The epoch would have to abort for each late batch. |
| The node, on arrival, by the last clock that it heard of | The clock can move between the arrival and the epoch, so a window would stay. |
| The controller keeps the clock | It is the cleanest, and has no limit on streams. But `JobTester`, backups and released lineage all have the clock in a row, so the old code would stay beside the new. |
| **The reading node, when it answers a tick** | Epochs run one at a time, so the tick can carry exactly the clocks by which its epoch calls records late. No earlier epoch can still commit, so a refusal is certain. |

A new controller knows no clock until its first commit, so refusable input waits one epoch after a failover. Storing the clocks would not have removed that case, since an upgrade and a restore begin without them too.

The first idea was to refuse every batch with a late event. One straggler from a phone would then stop a live producer. So the control state keeps each stream's newest time, and a batch is refused only if the clock has passed its stream.
Keeping that time in the controller's memory was rejected, since the answer to the same batch would then depend on a failover.

A refused attempt's blocks have been sent already, and owners kept blocks until their stream moved on. A sender that repeats a refused batch would have filled their memory, so the reader now withdraws them.

## Leaps

A minority of events at a batch's end that is over a day newer than the rest is refused. These cases shaped the rule:

- A live stream that was silent over a weekend gives one event. Its silence is taken off the leap.
- The event after a straggler looked like a leap from its neighbour, and a device that is wrong twice hid behind the maximum. The reference is the later of the neighbour and the median.
- A bulk producer's batches end anywhere, and the clock already waits for the next one. They are not checked, except for the last of a file.

## The minute, without a new version of the clock

The clock's folds run again in a replay, so changing its default of ten seconds would have changed released lineage. A mark in lineage and a frozen copy of the folds would have worked.
It was shorter to leave the threshold alone, and let a sender's stream start at a silence of minus fifty seconds. The new kinds of report have stages of their own behind all others, so old lineage never meets them.

A Kafka partition at its end keeps the ten seconds. A live partition is at its end between any two records, so with no wait at all each ordered partition that trails another would have gone late.

The row holds 40,000 entries, and 50,000 live streams did overflow it. Each report then rewrote the whole row, so a test of three seconds took 336. Pages like those of waiting records would have been exact, but each tick reads all streams, and a million would take too long.
Beyond 30,000 the faster streams are joined into groups that hold the clock where their slowest member did. That can only delay the clock.

## Timers after mended clocks

| option | why not, or why |
| --- | --- |
| Never jump at a start without `accept-clock` | After an ordinary power cut, every fold would get an old time. It also leaves a cluster that was founded with wrong clocks. |
| Bound timers by the calendars only as far as batch time has jumped | It needs stored state, and founding is a jump of fifty years, so the bound would always hold anyway. |
| **Timers go by the calendars whenever those are over a second behind** | It needs no state, and mends clusters that are ahead already. |

The cost: while most calendars are wrongly behind, timers wait for them, and a timer that a fold sets from a batch time that is ahead fires late. Late can be made up for, and early cannot.

## The rest

A stage waits for the clocks of its feeders and of every source that reaches it. The second half was not in the script: a union of two sources had the same fault, with dead letters in place of wrong rows.

An event timer keeps its row by the rule that timers on batch time had. A comment said that an event time cannot be compared with a deadline. It can: in a replay the timer is always the earlier, and live the two clocks are close.

A wrong guess: the first test of a restart of all machines failed although the controller told of the stop. The first tick of a clock counts no silence, so its streams looked as if they had just given events.

## Tests

`LateBatchesTest`, `MendedClocksTest`, `SilentStreamsTest`, `BatchTimesTest`, `ChainedEventTimeTest` and `LateInputTest`. The simulator's producers now ask for refusals, and accept dead letters only after one.
