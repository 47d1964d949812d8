# A new partition was read by nobody, and reads stayed fresh

Found by a model testing the Kafka connectors.

**Showed:** a partition was added, and fell to a node that had none and could not reach Kafka.

**Cause:** a feed took its lag from the partitions that it knew, however old that knowledge was.

**Fix:** once Kafka has not described the topic for 750 ms, the time since it did counts as lag, and event time waits too.

**Tests:** `LostLogChecks.aRestoredLogThatHasCaughtUpUnseenWaitsForAStart` looks at every node while the broker is down.

**Cost:** any one node that cannot reach Kafka makes reads stale.
