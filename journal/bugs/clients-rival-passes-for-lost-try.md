# A producer took another sender's events for its own lost try

Found by reading, and then shown on real processes.

**Showed:** a producer's node was lost with two batches unanswered, and another sender took their offsets. With one large post and a restart, 1,010 events were acknowledged and 10 applied. With a batch that skipped offsets, it was 30 and 10.

**Cause:** a producer that had seen the offsets free took "cannot be compared" for success at once. The node's verdict on a range comes only with the batch that ends it, and it gives none where offsets are skipped.

**Fix:** such a batch waits until all later ones at taken offsets are answered, and fails if one of them differs.
Where the batch or a range skips offsets, the answer carries that range's checksum, and the producer compares it with its own batches. Earlier clients ignore those checksums.

**Tests:** `ProducerTest.aRetryWaits…` and `aRetryIsNotTakenForARange…`, and `PipelinedBatchesTest.aBatchAtSkippedOffsets…`.

**Cost:** after a failover, the batches that the lost node had committed are acknowledged together, once the last has been sent again.
