# A full node stops the slow stream that would free it

Found by a model reviewing the push-back, and seen in the simulator. **Open.** No fix was built.

**Shows:** once a node reaches its memory limit, no input is taken. If waiting records filled it, only the slowest stream could move the clock and free them. Nothing is lost, and the manual has the ways out.

**Cause:** the controller admits all input or none. Streams that are ahead are refused well before the limit, but input under way, new rows or a lost node's partitions can use up the rest.

A fix must keep room past the limit for the slowest stream alone, and keep other streams' ranges from using up its share of an epoch. That room can run out too, since the stream also makes rows.

These cases stay as they are:

| case | why |
| --- | --- |
| The clock waits without limit for a known backlog, and stands still without events. | To go on would make acknowledged or coming records late. |
| Records of the future, and those of a pause, pile up. | They count as rows do, and stop input at the limit. They are no longer dead letters for lack of room, and the end of a pause frees them without input. |
| A Kafka reader that must stop a partition or skip expired offsets blocks on a producer that is pushed back on. | Not tried. It ends with the producer's timeout. |

**Test:** `StreamAheadTest.expectedToFailTheSlowStreamGetsInThoughWaitingRecordsHaveFilledMemory`.
