# Cases that no program can tell

0.8.0 listed 23 losses and wrong answers. A case may leave that list without a fix only if no program could tell the right answer from its input, or if it lies beyond two failures.
Each argument has the same form: two runs that give the cluster the same input, and need different answers. The manual then states the case once, in the definition that it belongs to.

## Events that no member knows of

**The case.** Events wait, unacknowledged, in a paused producer, or at a node that is paused or still starting. Reads lack them, and are not marked stale.

**The two runs.** In the first, a client's machine freezes just before the program gives its producer an event. In the second, it freezes just after, before a byte has left. Every member sees the same bytes at the same times in both.
The first run has a healthy cluster and no waiting input, so its reads must be fresh: a stale mark would have every plain Redis read refused. The second run would need the mark. No program gives both answers.
The same holds for a client that has never connected, and for a post in the socket of a node that is frozen or still starting.

**What the independent check objected.** A stale mark is never false, so a cluster could mark reads whenever a *known* producer or node is silent. That is true, and leaving those reads unmarked is a choice.
Marking them would not close the case, since the client that never connected stays unknown. And it would have no end: a silent machine may wake with a post in its socket at any time, so one closed laptop, or one of 300 machines away, would keep all reads stale.
So freshness has to be counted from some point inside the cluster, and the first moment at which a running member knows of the event is the earliest such point.

Where a member has evidence, it already marks: a producer that was last known to be behind, or whose node was lost. Nothing is lost either way, since the event has no acknowledgement.

**The definition** is under [From when an event counts](../docs/guarantees.md#from-when-an-event-counts). **The test** is `LostProducersTest.aProducerThatPausesWhileLevelMakesNoReadStale`.

## A third lost disk that looks whole

**The case.** All three disks of a partition are lost. Two come back empty, and the third as an old copy or without its last write. Acknowledged updates that no epoch had committed are gone, and nothing says so.

**It lies beyond two failures,** since three disks have lost synced data.

**The disks cannot show it.** In the first run, update U is acknowledged, two disks are emptied, and the third is put back to the moment before U. In the second run, U is never sent, and two disks are emptied.
All disks and the control log hold the same bytes in both. The second run is within P1, so the cluster must go on, and so it goes on in the first.

We first wrote that nothing could notice the loss. The independent check refuted that: the client holds the acknowledgement, and a node that passed the update on may still run. Either would be a fourth copy, which P1 does not keep. The case leaves the list because it needs three failures.

A second sync before each acknowledgement would reveal one form, a flipped bit in the last write. It would double the disk's share of every update's latency, and leave the old copy and the cut file unnoticed, so it was not built.

**The definition** is under [P1](../docs/guarantees.md#p1-saved). **The test** is `JournalTest.oneWhoseLastRecordIsDamagedKeepsThoseBeforeIt`.

## A case that needed a fix

We hoped that a compacted Kafka topic which was restored from a snapshot could not be told from one that was only compacted. The independent check refuted that: compaction never changes the record at an offset, so a record that survives below the reading's place shows the restore.
Only our eight stored fingerprints are too few to see it. So the case [needed a fix](bugs/kafka-restored-compacted-log-skipped.md).

## The other cases

| case | argument |
| --- | --- |
| A part of a file under a new path, a reordered copy, or a replacement that begins with the old bytes | [When two files are the same](when-two-files-are-the-same.md) |
| A stream in the wrong time zone | [Kafka's timestamps and lateness](kafka-timestamps-and-lateness.md) |
| A retry under a key without a time, after `key-lifetime` | [The life of a key](life-of-a-key.md) |
| A field that the job has declared optional, and that producers rename | [Declared field names](declared-field-names.md) |
