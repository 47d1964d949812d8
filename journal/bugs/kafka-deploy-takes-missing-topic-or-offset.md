# A missing topic and a deleted offset were accepted

Found by a model testing the Kafka connectors.

**Showed:** a named job's first deploy took a mistyped topic, and `rewind` took an offset that Kafka had deleted.

**Cause:** a new job got only a new cluster's checks. An offset was compared only with the end.

**Fix:** a new named job gets a deploy's checks. An offset is compared with the log's start too, but only while its start is unused, since parameters carry over and retention goes on.

**Cost:** three more questions to the brokers in such a deploy.

**Tests:** `KafkaRewindTest.aDeletedOffsetIsRefusedUnlessItsStartHasBeenUsed`, `NamedJobKafkaTest`.
