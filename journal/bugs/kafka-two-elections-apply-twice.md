# Two unclean elections applied records twice

Found by a model testing the Kafka connectors.

**Showed:** the lead went from A to B and back, and 20 of the records that only A had were applied again.

**Cause:** A answered that its older epoch ends past the position. Kafka's consumer compares only the offsets, and so saw no loss.

**Fix:** the check of [the last record read](kafka-restored-log-skipped.md) finds A's record where B's was, and the topic waits for a start.

If B had written past the end of A's log, the leader named that end as the place where the logs part, and the records of A's tail were skipped.
So a reader also stores where the last leader epoch but one ended in what it read (`EpochHistory`). If the leader's goes further, or the leader lacks that epoch too, the place is unknown, and the topic waits for a start.

**Left:** the history is stored an epoch or two after its batch, and a source that an earlier release ran has none until its next election. A reader that starts without it believes the leader.

**No fix is possible** for the lost records themselves, which stay applied. A fold cannot be undone, and Kafka gives no sign that a record which it has shown will be lost. The dead letter names their offsets.

**Tests:** `LogCheckTest.theLogOfAnEarlierLeaderThatComesBackIsNotReadOn`, `EpochHistoryTest`.

**Cost:** one more fetch after each election, and one more stream for each partition that has had one. A loss that spans two whole leader epochs now waits for a start.
