# A producer stayed with a node that kept refusing it

Found by a model reading the client, after one producer of [timetable A](../final-check-of-promises.md#timetables) had no commit for 120 s. Whether this was that run's cause is not known.

**Showed:** With one scripted node that always answers "busy" and two that commit, a producer failed at its timeout.

**Cause:** A producer left a node only if a batch had waited there. A refused batch is sent again every 50 ms, so it never seemed to wait. Also, a producer's patience stayed at up to 48 s for as long as commits took two intervals. After a gap of 66 s in commits, as in that run, one node that epochs pass by could use up the rest.

**Fix:** The wait counts from the first refusal, unless the refusal is one that every node would give for the stream or the job. Each commit takes back the patience that it did not need.

**Elsewhere, only read:** `EpochSizer` gives every live stream at least one batch an epoch, and read tasks start in the order in which streams were last served. No way to pass one by for good was found there. Under overload all streams get equal shares, so a faster stream lags alone. That would explain [the streams that lagged on a fleet](../fleet.md) only if they were faster, which is not known.

**Cost:** While all nodes are out of memory, producers change nodes now and then.

**Test:** `ProducerTest.aNodeThatStaysBusyIsLeftWhileEpochsAdvance`, `HedgeTest`.
