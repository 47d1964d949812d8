# A few compressed Kafka records ended three nodes

Found by a model that checked what the manual admits.

**Showed:** three zstd records, 150 KB in all and 1,600 MiB each when inflated, ran one node after another out of heap.

**Cause:** Kafka's consumer allocates the size that a record claims before any deserializer sees it. Its limit on that size is used only by brokers.

**Fix:** `BoundedConsumer` reaches into the consumer's queue of fetches by reflection, and has compressed batches read by `InflatedRecords`. That skips through a record of over 16 MiB or 1,024 headers, which becomes one dead letter. Samples and log checks use the same consumer. A poll's budget now counts what headers take.

**Rejected:** ending a poll after the first large record, since one is enough for a named job's heap. A fetcher of our own, which would have to repeat the consumer's handling of leaders and transactions.

**Cost:** an upgrade of Kafka's client may need work here, which the test shows. Compressed records pay a few reflective calls, not measured.

**Test:** `KafkaSourceTest.aRecordThatInflatesPastTheLimitIsOneDeadLetter`.
