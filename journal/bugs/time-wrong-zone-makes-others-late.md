# One sender's wrong time zone made other senders' events late

Found by a model testing the running system.

**Showed:** one event was dated two hours too new. Once another sender had been silent for a while, its ordered events were refused as late.

**Causes:**

- The watermark went to the newest time of any stream when the others were silent.
- A read task ignored a wrong date only if it lay further ahead than the task's events covered. In a replay of a sparse topic they cover hours.
- A Kafka record that was read alone, or last, counted at once. A live one from the future counted as the present, which passed records that take minutes to arrive.

**Fix:** a step of over 14 minutes is a jump. A jump from which the stream comes back is ignored, and a Kafka partition gets ten seconds to come back. A jump passes no other stream until its own events cover more than the lateness, since rightly dated they could not have passed it either.
The new rules start only at a new kind of report, which released lineage lacks, so that replays as before.

A model testing this fix found three faults in it:

| fault | cause | now |
| --- | --- | --- |
| time-last-gap-holds-whole-replay | A last gap held the watermark at a silent stream that the events before the gap had long passed. | The watermark remembers how far events had come without the jump. |
| time-second-jump-makes-others-late | A stream's second jump was ignored, and a source's first event counted as its first. | The second jump takes the place of the first. |
| time-repeated-wrong-date-makes-others-late | A second wrong date looked ordinary beside the first. | It is a jump if its batch has taken the first back. |

**Rejected:** refusing the jump, since files of different hours are replayed side by side, and Kafka cannot be refused. A silent stream that holds the watermark for good, since a stream of posts never says that it has finished.

**Left:** a stream that stays in the wrong zone gives the very events of a stream that is really ahead. It passes the streams that are silent for their whole wait. So does a record after which its Kafka partition is silent for ten seconds, if there is no other stream.

**Cost:** one more report for each read task. After a real gap, a Kafka partition's watermark waits ten seconds. One last event no longer ends a replay while other streams are open: send two, further apart than the lateness.

**Test:** `WrongZoneTest`. Without both fixes, 13 of its 20 cases failed. The other seven check that the watermark is not held for too long. Without the second fix, each of the five methods that came with it failed.
