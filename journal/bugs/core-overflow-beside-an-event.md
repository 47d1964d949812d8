# An acknowledged add became a dead letter beside an event

Left by [the fix for adds that overflow](core-overflow-drops-saved-update.md), whose author, a model, listed it. **Fixed for ordinary epochs, and [later](../retries.md) during pieces.**

**Showed:** one post raised a field of 300 rows to 2^63 - 1, while each row got an update that added 1 to it. Some updates got 200 and were not applied.

**Cause:** the owner judged an add by the committed row. An add that comes while an epoch runs is applied after that epoch's events, which the owner could not see yet.

**Fix:** before it prepares an epoch, the owner checks the adds that it has answered since the cut against that epoch's rows. If one may not fit, it sends `GaveWay`, and the controller aborts the epoch.
The retry applies the update first. The event has not been acknowledged by then, and if its own sum no longer fits it is a dead letter, as after any earlier update.
Until the next commit all adds at that owner wait for their verdicts, so it need not give way twice. Between its last round and the commit, the owner judges new adds by the open epoch's rows too.

**Tests:** `OverflowBesideEventsTest`. On real processes, the case above then gave 259 updates a 200 and applied them all. The other 41 got 412.

**Cost:** each epoch decodes the updates that came while it ran, and reads the rows of their adds, on the protocol thread. That was not measured.
An epoch that takes a field to 2^62 beside an add is run again, and that owner's adds then take up to two intervals.

**Still open:** an update that comes while a batch or timers are applied in pieces follows work that has partly committed, so no abort can put it first. A retry gets the true verdict. The last test of that class is expected to fail.

| way out | why not |
| --- | --- |
| Every add waits for its verdict during pieces | It is exact, but pieces can last for minutes, so ordinary adds would end as unknown. |
| Apply the update between two pieces | It would fall between two events of one batch, which R4 and R6 rule out. |
| Fail the piece's event instead | A function's result would depend on updates that its lineage does not hold. |
| Apply the other edits, and stop the sum at the limit | The update would be applied in part, with a wrong sum, and would still have got 200. |
