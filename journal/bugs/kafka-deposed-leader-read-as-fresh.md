# A source stayed with a deposed broker

Found by a model testing the Kafka connectors.

**Showed:** a partition's leader was cut off from Kafka's controller. For minutes nothing was read, and no read was marked stale.

**Cause:** the deposed broker answers with its old end and its old metadata, and Kafka's clients have no reason to ask another.

**Fix:** before each probe, `BrokerSurvey` asks every broker for its list of brokers. When the lists come to differ, the feed makes its clients anew, and starts them from the brokers that all list. If there are none, reads are stale and status says why.
The public admin client cannot ask a chosen broker for metadata, so the survey uses `NetworkClient`, which a new version of kafka-clients may change.

**Still unseen:** a node that can reach only the deposed broker.

**Tests:** `BrokerSurveyTest`, on stub brokers. No test in the project has two real brokers.

**Cost:** each topic on each node has one more connection to each broker, with four small requests a second. A feed starts up to 3 s later if a broker is silent. Readers start again when a dispute begins or ends.
