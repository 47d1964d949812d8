# One wrong date made the rest of a replay late

Found by a model testing the operator's tools.

**Showed:** one event of an old day was dated five days too new, and the 300 that came in later epochs were late.

**Cause:** the clock followed the newest time that was not in the future.

**Fix:** a read task leaves out a minority of times that its stream has leapt to and come back from. A leap is longer than the lateness and than the span of the times below it, so input that is only out of order moves the clock as before.
A leap at the end of a read task is reported apart. While its stream has a backlog, as a file or a Kafka partition in a replay does, the clock waits for the next events to show whether it was real, for ten seconds at most.

**What no fix can cover:** a stream of which nothing more is known, such as posts that come one at a time. Take two streams that agree up to and including the leap. In one it is a night without events, or an event that is sent to move the clock, and nothing follows.
The clock must follow it there, or the last records and timers would wait for good. In the other, older events follow at any later moment. The cluster has seen the same input in both, so it has moved the clock in both, and the clock cannot go back once timers have fired.
Any wait only shifts that moment. Those events break the declared lateness, and become dead letters, which can be sent again.

**Test:** `EventTimeTest.theClockIgnoresALeapThatItsStreamComesBackFrom`, `LastLeapTest`. A post that ends in a leap of over a day has since been [refused](../late-batches.md), which `LateBatchesTest` tests.
**Cost:** 8 bytes and five comparisons for each event of a source with event time, and a sort for a read task whose last event breaks the lateness. A last event that is sent to move the clock takes ten seconds longer if its bulk producer stays open.
