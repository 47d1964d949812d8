# An aborted producer kept all reads stale for two minutes

Found by a model testing the core.

**Showed:** a producer that was behind changed nodes, and was then aborted while its client stayed open. The cluster was idle, and reads stayed marked stale for 119 s.

**Cause:** the producer told its old node once to wait for the offset that it had reached, and forgot that node. The stream never got there.
It also told no node that its map lacked, such as one that was passed over, and did not repeat a `Leave` that was refused as busy. Those are the likely causes of the 125 s of stale reads after an earlier fault run.

**Fix:** the producer remembers such a node until that offset has committed, and releases it when it stops for any reason. It tells nodes that its map lacks too, and repeats a `Leave` that was refused as busy.
The node cannot decide this alone, since a producer that is swamped looks the same. So a released client still has the bug.

**Test:** `ProducerTest`. The node that the map lacks has no test, and was not tried on real processes. **Cost:** none.
