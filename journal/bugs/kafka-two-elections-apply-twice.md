# Two unclean elections applied records twice

Found by a model testing the Kafka connectors.

**Showed:** the lead went from A to B and back, and 20 of the records that only A had were applied again.

**Cause:** A answered that its older epoch ends past the position. Kafka's consumer compares only the offsets, and so saw no loss.

**Fix:** the check of [the last record read](kafka-restored-log-skipped.md) finds A's record where B's was, and the topic waits for a start.

**Still wrong:** if B wrote past the end of A's log, the leader names that end as the place where the logs part. Reading goes on there, and the letter names too few offsets. Records of A's tail that were never read are skipped. To know better, a reader would have to store where each leader epoch began.

**Tests:** `LogCheckTest.theLogOfAnEarlierLeaderThatComesBackIsNotReadOn`.

**Cost:** one more fetch after each election.
