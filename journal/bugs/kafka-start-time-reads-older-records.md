# A start at a time applied records from before it

Found by a model testing the Kafka connectors.

**Showed:** 100 older records were applied if a transaction had been open since before them, or if the time lay ahead.

**Cause:** where Kafka finds no offset for a time, the partition started at its end. Under `read_committed`, both the search and the end stop at an open transaction.

**Fix:** starts are looked up without regard to open transactions, `latest` and named offsets too. A reader that stands past the last stable offset counts as caught up. A time that has yet to come is refused; if the brokers were silent at the deploy, the source waits for it.

**Cost:** a start can fall inside a transaction.

**Tests:** `KafkaRewindTest.aStartAtATimeLeavesOutOlderRecords…`, `KafkaSourceTest.aDeployIsRefusedForWhatTheBrokersLack…`.
