# Until a cut-off broker was fenced, reads that lacked Kafka's records were not marked stale

Found by a model testing the connectors.

**Showed:** a broker was cut off from Kafka's controller. Before its session ended, its partition was reassigned, or the topic grew. For 7 s reads lacked an acknowledged record, and were not marked.

**Cause:** only the brokers' lists of brokers were compared, and those agree until the fencing. One broker was asked about the topic.

**Fix:** every broker is asked about it. While they give other partitions or leader epochs, and none is in dispute, the topic counts as not described, so reads turn stale after 750 ms.

**Test:** `BrokerSurveyTest.brokersThatDifferOnTheTopicAreNotBelievedUntilOneIsLeftOut`.

**Cost:** each node gets the topic's partitions from every broker in each round, and not from one. A broker that lags behind an election by over 100 ms can make reads stale for a moment. Not measured.
