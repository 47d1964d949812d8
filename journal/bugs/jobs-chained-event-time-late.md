# A second stage in event time took records that were on time for late

Found by a model testing jobs.

**Showed:** de-duplicating by viewer and then counting by video, both in event time, counted about half of a sorted file. The rest were late dead letters.

**Cause:** the first stage folds only so much in an epoch, and the second went by the source's clock, which had long passed what the first still owed it.

**Fix:** a stage's clock is its source's, but no later than the earliest record or timer that waits for any stage which feeds it. `Sequences` finds the feeders, through other stages, event timers and a table's changes.
Each node that owes something says so in the next shuffle (`EventTimes`). A record is late by the same rule, applied to what was owed when the epoch began. The timer queues give both times, so nothing new is stored.

| other option | why not |
| --- | --- |
| No budget for a stage that feeds another | One epoch could take minutes. |
| Never call a record from an earlier stage late | One that the stage dates too early would be folded out of turn, in silence. |
| Hold the source's clock back | It works in the first round, before anyone knows what will be left over. |

**Test:** `EventTimePropertyTest`, whose replays have more due than an epoch folds. **Cost:** 36 bytes from a node to each other while it is behind. A later stage's records wait in memory meanwhile.
