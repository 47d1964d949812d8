# Code that caught the guard's refusal counted as a success

Found by a model together with [the turns of filters](guard-crowded-out-filters-become-letters.md). The heap's guard had brought this bug, since 0.7.0 ended the node.

**How it showed.** A step other than a fold asked for too much heap, caught the error and returned. Its record made no dead letter, so the result depended on how much heap had been free.

**Cause.** `HeapBudget` notes each refusal, but only a fold asked for that note after its code had returned.

**Fix.** The steps after a source, the steps after `changes()` and merges now ask too, through `HeapBudget.failIfRefused`. The record becomes a dead letter whose cause says that the error was caught. If other records had held the heap, the record first gets its turn.

**Cost.** One more check for each event and merge. That was not measured.

**Test.** `FatalCodeTest.codeThatCatchesTheLackOfHeapFailsAllTheSame`, which was seen to fail first.
