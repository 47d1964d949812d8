# One refused record made a sink lose others

Found by a model testing the Kafka connectors.

**Showed:** a record over the broker's limit stopped the sink until the output dropped it, and 200 small ones with it.

**Cause:** a failed send fails its transaction, and the same page was tried for ever.

**Fix:** the sink learns from the first failed send which record was refused, and writes those before it. It tries that one until the output has dropped it, and meanwhile reads up to 32 MB of those behind it into memory (`SinkQueue`).
It then has that lead on the output's expiry, and the refused record alone is missed.

**A first fix was undone.** It left the record out after half of the output's time by the calendar. That lost a record which the fifth release would have written, had the limit been raised in the second half. A model testing it also saw the record go at the first try while batch time lagged after a restart of all.

**Left:** if the sink's node or the brokers fail in the moment after the drop, the records that expire meanwhile are missed too, and counted.

**Tests:** `SinkPumpTest.aRefusedRecordIsWaitedForUntilItIsDroppedAndThenLeftOutAlone`.

**Cost:** up to 32 MB of heap while a record is refused, and an aborted transaction each second.
