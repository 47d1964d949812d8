# The first rule for Kafka's timestamps made right events late

Found by a model testing the Kafka source, before the rule was released.

**How it showed.** In three ways.

- Right events were dated 3 ms after their timestamps. One record from a clock that was six hours fast moved the watermark, and all later events were late.
- With the same skew, one device whose clock was a day slow held the watermark a day back.
- Events reached Kafka two minutes after they happened. One wrong date that was alone in its read moved the watermark to its timestamp, and the next two minutes were late.

**Cause.** The read task removed every date that lay after its timestamp, with no tolerance, before it looked for jumps. If none was left, it counted the timestamps at once.

**Fix.** [The rule](../kafka-timestamps-and-lateness.md) allows the lateness as skew, shows all dates to the search for jumps, and counts timestamps only for a partition that keeps giving future dates.
The second way had an older cause too: if the right dates were also just ahead of the nodes' clocks, they were ignored beside the slow one. A Kafka date within the lateness of the present now counts as the present.

**Tests.** `PartitionJumpsTest.rightDatesAfterTheirTimestampsOutweighAWrongOne`, `datesJustAheadOfThePresentOutweighASlowClock` and `datesAfterTheirTimestampsMoveNothingBetweenRightOnes`.
