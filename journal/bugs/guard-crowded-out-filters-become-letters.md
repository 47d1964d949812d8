# Records that were crowded out in a filter became dead letters

Found by a model testing the fixes of 0.8.0. The heap's guard had brought this bug.

**How it showed.** A filter built so much scratch data, bit by bit, that two workers did not fit in the heap together. Some good events became dead letters.

**Cause.** `HeapQueue` makes one record give way, but only a fold was tried again in its turn. Likewise, only a fold failed if its code caught a refusal.

**Fix.** Both rules now hold for the steps after a source, the steps after `changes()`, and merges. The budget remembers that a record was crowded out, so the record gets its turn even if its code has caught or wrapped the error.

**Elsewhere.** A record that held a lock of the job's waited 30 s for heap that other records held while they waited for that lock. A batch of 24 had not committed after two minutes. Such a record now gives way at once, and runs again until it fits or is alone.

**Cost.** Two more loads for each event and merge. That was not measured.

**Test.** `GreedyJobTest.soAreThoseThatNeedTheHeapOutsideAFold`, the case `locked` of `recordsThatFitOnlyOneAtATimeAreAllFolded`, and `FatalCodeTest.codeThatCatchesTheLackOfHeapFailsAllTheSame`. Each was seen to fail first.
