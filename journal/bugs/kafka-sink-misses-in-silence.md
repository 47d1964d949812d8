# A sink missed records and reported none

Found by a model testing the Kafka connectors.

**Showed:** a sink was started at an epoch that had gone. The topic lacked 500 records, and the gauge was 0.

**Cause:** such a gap has no count, and the sink took that as 0.

**Fix:** the committed cursor also says that an unknown number was missed. Status notes it, and the gauge is NaN. Cursors of earlier releases read as before.

**Tests:** `SinkTest.aGapOfUnknownSizeIsReportedByEveryLaterWriter`.

**Cost:** none.
