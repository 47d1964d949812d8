# A Kafka record's timestamp is its present, and what no watermark can know

## The problem

A date that is too new pulls the watermark forward, and makes the right events late. A date in the future is easy to see through while the source is live. But a backlog or a replay is read later, when the wrong date has come.
The rules for jumps then have to guess, and 0.8.0 listed three cases in which they guessed wrongly.

## The rule

Kafka records when each record was written. An event cannot have happened after that, so a date that is more than the lateness after its timestamp is a future date, and counts as nothing.
The rules for jumps still see every date as it came. Only the times that they then report are lowered or left out. So a future date can show that a neighbour has jumped, and cannot itself move the watermark.
The read task does this. The watermark's folds only learn to ignore a report that no earlier lineage has, so old lineage replays as it ran. Only the entries of sources in event time carry the nine extra bytes.

A partition may give future dates for good, because its timestamps are too early or its sender is in a wrong zone. Its timestamps then stand in, once they have reached the first such date or have gone on for 14 minutes (`FutureDates`).
One right date ends such a streak. A date that is a jump away from the timestamps, as of a device whose clock is a day slow, is only a vote against it. Until the timestamps stand in, the partition counts as silent.

| option | so |
| --- | --- |
| Always count the smaller of the date and the timestamp. | If producers run ten minutes behind, a jump of six hours becomes a step of ten minutes. That is too short to be doubted, so it would make events late that 0.8.0 folded. |
| Leave future dates out before the rules for jumps see them. | Built first, and [wrong](bugs/time-kafka-timestamps-make-events-late.md). With 3 ms between two clocks it removed every right date, and left a wrong one without neighbours. |
| Count the timestamps whenever a read has only future dates. | Built first too. On a quiet partition every wrong date is alone in its read, so this was the first option again. |
| Never count a future date. | A source whose timestamps are all too early would never fold an event. |
| Keep the streak in the watermark's row. | The read task must know of it before it reports, and the row forgets a stream after ten seconds. In memory, a lost streak costs only another wait. |
| Refuse or rewrite such events. | A date in the future may be meant, as for a booking. The event keeps its time, and waits. |
| Trust every timestamp. | A producer that stamps 0, or seconds, would freeze the watermark in 1970. Kafka had no timestamps before 2016, so earlier ones count as none. |
| Flink's plain rule with this cap, in place of the rules for jumps. | One wrong date in a replayed file would make the rest late, and old lineage needs those rules anyway. |

A timestamp that is too early delays the watermark, and one that is too late leaves the other rules as they were.

## What remains cannot be decided

A program sees each event's bytes, its stream, its arrival and, from Kafka, its timestamp. In two of the remaining cases, a wrong date lies before its arrival, and no more than the lateness after its timestamp, if it has one.
For each, here is a second world with the very same input, in which all dates are right.

**One stream is silent, and another stays ahead.** Stream A gives 12:00, and is then silent. Stream B gives 14:00, 14:01 and so on. All of that arrives at 20:00.

1. In the first world, B's clock is two hours fast, and A will give 12:01 later. The right watermark stays before 12:01.
2. In the second, A ended at 12:00 without closing its stream, and B began at 14:00. The right watermark passes 14:00, or B's events are never folded.

Until A speaks again the two inputs are equal, so any program does the same in both. If it goes on after some wait, A speaks just after that wait in the first world, and is late. If it never goes on, it is wrong for ever in the second.
The length of the wait is therefore a choice, and the job makes it with `waitForStreams`.

**A source's only partition jumps, and is then silent.** It gives 12:00, 12:01 and 18:00, and perhaps 12:02 with them. The timestamps are 18:00 or later, because the records were copied into the topic afterwards, or the wrong clock stamped them too.

1. In the first world, 18:00 is wrong, and 12:03 comes after a silence.
2. In the second, the shop was closed until 18:00, the 12:02 is a straggler, and nothing more comes today.

The same argument applies. A timestamp before 18:00 would tell the worlds apart, and the new rule then does.

**A partition gives only future dates for the whole of their wait.** In one world, right events follow that have been on their way for longer than the lateness. In the other, the timestamps are too early for good, and the events are folded only if the watermark goes on.
Here too the inputs are equal until the next right event, so some wait must end.

In no case is anything lost unseen. A sender's late batch is refused before it is acknowledged. A late Kafka record becomes a dead letter, and `status` is unhealthy and names the stream.
The manual states this in its [definition of lateness](../docs/event-time.md#late-batches). `WrongZoneTest.aSilentStreamIsPassedByOneThatStaysAhead` and `PartitionJumpsTest.datesThatAreMostOfAPartitionsLastReadAreItsTime` test that definition.
