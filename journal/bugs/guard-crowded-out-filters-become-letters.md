# Records that were crowded out in a filter became dead letters

Found by a model testing the fixes of 0.8.0. The heap's guard had brought this bug.

**How it showed.** A filter built so much scratch data, bit by bit, that two workers did not fit in the heap together. Some good events became dead letters.

**Cause.** `HeapQueue` makes one record give way, but only a fold was tried again in its turn.

**Fix.** That rule now holds for the steps after a source, the steps after `changes()`, and merges. The budget remembers that a record was crowded out, so the record gets its turn even if its code has caught or wrapped the error.

**Elsewhere.** The same change mended [a refusal that the job's code caught](guard-caught-refusal-counts-as-success.md) and [the wait of a record that holds a lock](guard-lock-holder-waits-for-heap.md).

**Cost.** Two more loads for each event and merge. That was not measured.

**Test.** `GreedyJobTest.soAreThoseThatNeedTheHeapOutsideAFold`, which was seen to fail first.
