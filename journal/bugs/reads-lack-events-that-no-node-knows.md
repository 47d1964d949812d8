# Unmarked reads lack events that no member knows of

Counted by the outside check, which gives these reads no verdict. It is [no bug, but part of the definition of freshness](../cases-that-no-program-can-tell.md).

**How it shows.** In timetable A on 0.8.0, 1,887 of 68,365 unmarked reads lacked an event that had been sent over two intervals before, by up to 4.8 s. None of those events had been acknowledged.

**Where the events waited.** A model matched each such read with its post. Fourteen posts explain all of them.

| posts | where they waited | oldest read |
| --- | --- | --- |
| 4 | at the HTTP port of a node that was paused for 4 or 6 s, or had just woken | 3.2 s |
| 5 | at the HTTP port of a node that had just started, after a power cut or as a replacement | 4.8 s |
| 5 | at a member. The reads came at most 40 ms past the bound, which the record counts from before the upload. | 1.04 s |

Events in a paused Java producer wait in the same way.

**Why it stays.** No member knows of such events. To cover them, all reads would have to be stale whenever any node or producer is away, and plain Redis reads would be refused for as long.

**Test.** `LostProducersTest.aProducerThatPausesWhileLevelMakesNoReadStale`.
