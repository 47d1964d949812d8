# Cases that no program can tell

0.8.0 listed 23 losses and wrong answers. A case may leave that list without a fix only if no program could tell the right answer from its input, or if it lies beyond two failures.
Each argument has the same form: two runs that give the cluster the same input, and need different answers. The manual then states the case once, in the definition that it belongs to.

## Events that no member knows of

**The case.** Events wait, unacknowledged, in a paused producer, or at a node that is paused or still starting. Reads lack them, and are not marked stale.

**The two runs.** In the first, a client's machine freezes just before the program gives its producer an event. In the second, it freezes just after, before a byte has left. Every member sees the same bytes at the same times in both.
The same holds for a post in the socket of a frozen node, and for a client that has never connected. Only the second run lacks an event, so a read is marked in both runs or in neither.

**Why not mark both.** The client that has never connected may exist at any time, so every read would be marked for ever. Marking only while a *known* producer or node is silent would not make the claim true, and has a price:
one closed laptop, or one of 300 machines away, would have all plain Redis reads refused. The brief asks for fresh reads from a healthy system, and a frozen client is no fault of the system.

Where a member has evidence, it already marks: a producer that was last known to be behind, or whose node was lost. Nothing is lost either way, since the event has no acknowledgement.

**The definition** is under [From when an event counts](../docs/guarantees.md#from-when-an-event-counts). **The test** is `LostProducersTest.aProducerThatPausesWhileLevelMakesNoReadStale`.

## A third lost disk that looks whole

**The case.** All three disks of a partition are lost. Two come back empty, and the third as an old copy or without its last write. Acknowledged updates that no epoch had committed are gone, and nothing says so.

**It lies beyond two failures,** since three disks have lost synced data.

**Nor can it be noticed.** In the first run, update U is acknowledged, two disks are emptied, and the third is put back to the moment before U. In the second run, U is never sent, and two disks are emptied.
All disks and the control log hold the same bytes in both. The second run is within P1, so the cluster must go on, and so it goes on in the first.
Only a fourth copy of each acknowledgement could tell the runs apart, and a fourth lost disk would bring the case back.

A second sync before each acknowledgement would reveal one form, a flipped bit in the last write. It would double the disk's share of every update's latency, and leave the old copy and the cut file unnoticed, so it was not built.

**The definition** is under [P1](../docs/guarantees.md#p1-saved). **The test** is `JournalTest.oneWhoseLastRecordIsDamagedKeepsThoseBeforeIt`.
