# A damaged journal passed for a whole, shorter one

Found by a model testing the core.

**Showed:** three nodes of five died just after updates were acknowledged. Two came back empty, and the third with one flipped byte in its journal. Seven of 60 updates were gone, while status was healthy and reads were not marked stale. Past two losses the cluster must wait.

**Cause:** recovery kept the records before the hole, and a new owner takes the longest of three logs for the whole one. A hole alone proves nothing, since a power cut can leave one in a group that was never synced.

**Fix:** each frame says how many records were synced before its group. If one of those is missing, the journal recovers as empty, so its node lacks those logs. That also covers a damaged base, which used to bring back the generation before.

**Test:** `JournalTest.aJournalThatLacksASyncedRecordDoesNotPassForAShorterOne`.

**Cost:** four bytes a record. If all three journals of a trio are damaged, its partitions wait even where only committed updates were hit.

**[Beyond two failures](../cases-that-no-program-can-tell.md):** damage to the last group that was synced, a journal that is cut short, and an old disk. Each leaves just what a crash a moment earlier would have left, so that disk alone cannot tell. It matters only as a trio's third loss, and only for updates that no epoch has committed. A second sync before each acknowledgement would cover the first case alone. `JournalTest.oneWhoseLastRecordIsDamagedKeepsThoseBeforeIt` shows it.
