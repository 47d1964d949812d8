# After an aborted epoch, a cluster with no rows refused all events

Found by a model that [followed the runbook](memory-full-with-no-rows.md).

**Showed:** the controller paused during the epoch of a first large post. No event committed, yet the nodes stayed at a memory pressure of about 2.

**Cause:** an abort left the epoch's pages and its grown index for the next try. A full node takes no input, so that try never came. If other epochs did free the pages, their size counted as the partition's peak, and the node reserved it.

**Fix:** a node that is short of memory frees an aborted epoch's pages and shrinks the index, at the abort or in its next spill task. That memory never counts as a peak. A node with room does neither, so its recoveries are as quick as before.

**Elsewhere:** a peak that is noted all the same [ends with a new base](engine-emptied-table-leaves-memory-full.md).

**Test:** `RoomAfterRowsHaveGoneTest`.
