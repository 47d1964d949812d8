# `P6Fresh` counted a batch from behind a gap

Found by the simulator, with seed 910655 on `a6006ea54`. The fault was the check's, and the product kept its promise.

**How it showed.** The interval was 100 ms. An abandoned batch for offsets 32 and 33 arrived at 9.820 s, when its stream stood at 4. Offsets 4 to 31 arrived at 9.968 s, and all were acknowledged at 10.121 s. An unmarked read of 10.059 s lacked them.

**Cause.** [P6](../../docs/guarantees.md#p6-fresh) counts an event behind a gap only from the next tick after the gap has closed. The check made that exception for unruly producers alone, but the network can deliver any producer's old batch late.

**Fix.** `Gaps` follows the batches that each node holds. A batch that arrives with no gap before it counts from its arrival, as before. Any other counts from an interval after the gap has closed, or from its acknowledgement if that is sooner. Events that a known producer was given still count from then, gap or not.

**Rejected.** Extending the exception to every batch that its producer sent ahead of an acknowledgement is one line, but it would excuse all pipelined batches.

**Test.** `BatchBehindAGapTest` has the case, and shows that the check still fails a read that lacks a batch in each of the other cases.
