# One sender can move another's stream ahead (open)

Found by a model testing the clients.

**Shows:** a client without the `admin` right sent an empty batch for offsets 10 to 1,000 of another's stream. That producer's next batch got `OverlapException`, and was not applied.

**Cause:** a batch may have more offsets than events, and a stream has no owner.

**Fix:** not attempted. Restores, the Kafka source and `ingest` rely on such batches, and a batch with one event can do the same, so a ban on empty ones would not end it.

**Test:** [bugs/clients-empty-batch-skips-stream](../../bugs/clients-empty-batch-skips-stream/run), which is expected to fail.
