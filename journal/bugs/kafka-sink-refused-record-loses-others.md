# One refused record made a sink lose others

Found by a model testing the Kafka connectors.

**Showed:** a record over the broker's limit stopped the sink until the output dropped it, and 200 small ones with it.

**Cause:** a failed send fails its transaction, and the same page was tried for ever.

**Fix:** the sink learns from the first failed send which record was refused. It waits for half of the output's time, so that an operator can raise the limit, and then writes the page without that record. The record counts as missed, and stays in the output for the other half.

**Rejected on paper:** to leave the record out at once, which would lose one that a changed setting lets through.

**Tests:** `SinkTest.aRefusedRecordIsWaitedForAndThenLeftOutAlone`.

**Cost:** an operator has half as long to make the brokers take the record. Each refused record costs an aborted transaction.
