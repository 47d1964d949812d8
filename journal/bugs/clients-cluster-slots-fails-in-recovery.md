# `CLUSTER SLOTS` failed while no partition had an owner

Found by a model testing redis-py under faults, which counted 24 errors and did not keep them.

**Cause (read):** Only owners got slots, and in a recovery there may be none.

**Fix:** The members then share the slots. A node that has no map yet still refuses, and clients ask the next node.

**Test:** `ClusterSlotsTest`.
