# A restarted node was kept out for two minutes

Found by `faults/upgrade --rolling` on starved cores, before 0.9.0 was released.

**Showed:** a node that had just restarted was fenced as silent, then for pausing, and stayed out for 120 s.

**Cause:** the planned stop itself did not count. But the sentence of 1 s for the silence doubled the sentence of 60 s for pauses. And that long sentence is meant for a machine that lacks processor time for good, while a new process lacks it only until its code is compiled.

**Fix:** a sentence is doubled only after one that lasted at least as long. Within a minute of a node's return, pauses and late tasks get 12 s, which still doubles. A new controller does not know of a return that ended before it took over.

**Tests:** `SickMachinesTest.aSilenceDoesNotDoubleTheSentenceForPauses` and `aNodeThatPausesJustAfterARestartIsKeptOutBriefly`.
