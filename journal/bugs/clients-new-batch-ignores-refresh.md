# A producer's new batches lacked a field that a deploy had added

Found by a model testing the clients.

**How it showed.** After a deploy and `client.refresh()`, setting the new field in `producer.newBatch()` threw `ArrayIndexOutOfBoundsException`. With `EventJson.ignoringUnknown`, the field was committed as 0.

**Cause.** The producer kept the schema from the time when it was made.

**Fix.** `newBatch` takes the source's fields from the client's present map. The producer of a dropped table stays with the old source, and so is still refused.

**Cost.** One look-up for each new batch.

**Test.** `ProducerTest.aNewBatchHasTheFieldsOfADeployButStaysWithItsSource`, which failed before the fix. The finder's script passes now.
