# Saved updates whose work did not fit stopped every commit

Found by a model that read the code, and shown in the simulator.

**Showed:** no epoch committed, deletes included, until an operator added room. There were four ways to get there.

**Cause:** every epoch must apply all saved updates (R6), and an epoch that outgrows memory is aborted.

| the updates | fix |
| --- | --- |
| Their changes made rows that fitted neither in memory nor on disk. | After a minute of tries, the epoch runs with those changes as dead letters, as it does for a change that emits too much. |
| They made wide rows while the disk was full. | `UpdatedRows` refuses updates as busy before their rows could fill the free memory. |
| They brought cold rows back while the disk was full. | The same. |
| They were deletes, whose tombstones outgrew a small `epoch-size`. | `RowGrowth` always allows twice the saved updates' own size. |

**Rejected:** leaving some updates to a later epoch breaks P5. Trial epochs could spare the innocent changes, but an aborted epoch's pages count against the next, so trials cannot measure memory.
Giving up at once would turn a disk's short failure into dead letters.

**Cost:** all changes of that minute's updates become dead letters, and so reach outputs only when they are resent. On a node with cold rows, an update costs one more look-up.

**Left:** dead letters take room too. If even they do not fit, the wait goes on.

**Test:** `UpdatesAtTheLimitTest`. It also scripts the case of seeds 13876 and 20404: a sync during such a wait.
