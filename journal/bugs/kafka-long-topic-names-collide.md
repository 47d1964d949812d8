# Topics whose names share 200 characters stopped each other

Found by a model testing the Kafka connectors.

**Showed:** the second topic waited as if it were the first made again, and its start ended the first.

**Cause:** a stream's name has only 200 characters of the topic's, and every stream with that prefix counted as an earlier reading.

**Fix:** a topic with such a name gets a stream that ties its id to a hash of its whole name. Starts and rewinds leave out the ids of other names. Stored streams keep their names, and a topic that is being read gets the new stream after the upgrade.

**Tests:** `KafkaSourceTest.topicsWhoseNamesDifferOnlyAtTheEndAreReadAndRewoundApart`.

**Cost:** one more stream for such a topic.
