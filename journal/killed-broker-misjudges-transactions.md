# A killed broker can give a transaction the wrong outcome

`KafkaFaultsTest` failed once: a row lacked just the 50 events of one transaction that the test's producer had committed. The broker's data was gone by then.

A model then ran ten transactional producers, each of which aborted and committed in turn, and killed the broker (4.4.0) eight times. It compared three counts for each partition:

| partitions | the producer committed | a plain `read_committed` consumer got | the row had |
| --- | --- | --- | --- |
| nine | 8,150 to 8,550 | the same | the same |
| one | 8,050 | 8,100 | 8,100 |

So the broker itself can differ from what it told its producer by one transaction, and the rows followed the broker. That run had a transaction too many, and the failed test one too few. That both have one cause is inferred.

The test took the producer's word for what the topic holds, which is wrong after a kill. It now demands that rows and dead letters equal what a plain consumer finds, exactly, and that this differs from the producer's count by at most one transaction. Its load, faults and limits are unchanged.

The outside check's feeder had the same flaw. It waited until its own consumer had found as many records as its producer had committed, and once waited for ever, after six kills of the broker. That the broker had again misjudged a transaction is inferred. The feeder now ends each partition with a record, and waits for those. The cluster's rows are still judged by what that consumer found.
