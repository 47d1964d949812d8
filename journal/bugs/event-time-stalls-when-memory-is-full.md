# A full node stopped the slow stream that would free it

Found by a model reviewing the push-back, and seen in the simulator.

**Showed:** once a node reached its memory limit, no input was taken. If waiting records had filled it, only the slowest stream could move the clock and free them, so it stayed full for good.

**Cause:** the controller admitted all input or none.

**Fix:** each epoch names the streams that the stages in event time wait for (`SlowestStreams`), over all the clocks of a stage and of its feeders. While a node is full, ticks let those alone in.
Nodes refuse the others, and give back what they hold of them, which would use up the backlog and the epoch. The slow streams have 0.05 of the limit, counted from where input stopped, and updates keep their own part after that (`SpareMemory`).

These cases stay as they are:

| case | why |
| --- | --- |
| The slow streams use up that part before they have freed anything. | Their rows and the acknowledged records that wait then do not fit the node. Only more memory keeps both. |
| The clock waits without limit for a known backlog, and stands still without events. | To go on would make acknowledged or coming records late. |
| Records of the future, and those of a pause, pile up. | They must be kept until their time, and count as rows do. To refuse them would stop their whole stream, as the limit does. Once their time has come or the pause has ended, the slowest stream gets in and frees them. |
| A Java producer that is pushed back on fails after its timeout. | That is what its caller asked for. Nothing acknowledged is lost. |

**Test:** `StreamAheadTest.theSlowStreamGetsInThoughWaitingRecordsHaveFilledMemory`, the one after it, and `SpareMemoryTest`. On real nodes that 30 MB of waiting records had filled, the slow stream got in and all records were folded.
**Cost:** under a job with event time, a node can pass its limit by 0.05 and two epochs more. While it is full, other streams are refused as busy, where they waited at the node.
