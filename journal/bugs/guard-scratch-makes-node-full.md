# A filter's scratch data made its node full, over and over

Found by a model testing [the turns of filters](guard-crowded-out-filters-become-letters.md). The heap's guard had brought this bug, since 0.7.0 ended the node.

**How it showed.** A filter allocated without end for one event. The event never became a dead letter. Each post of it got 503, because memory was at its limit, and all other events waited meanwhile.

**Cause.** The guard lets records fill three quarters of the heap, and collects before it refuses one. A node is full when a collection finds 70% live. A full node refuses the batches that it holds, so the sender sent the batch again, and the filter ran again.

**Fix.** `LiveHeap` does not count a rise of the live heap that the running records' allocations explain.

**Cost.** Those allocations may have been garbage. So a node may underrate its live heap by as much as its records had allocated at one time since the collection before.

**Test.** The case `blocks in a filter` of `GreedyJobTest.theEventBecomesADeadLetter`. A script with the same filter was seen to fail first, and so was the case `filter` of `soAreThoseThatNeedTheHeapOutsideAFold`.
