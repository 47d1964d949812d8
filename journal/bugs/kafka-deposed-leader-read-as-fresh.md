# A source stayed with a deposed broker

Found by a model testing the Kafka connectors.

**Showed:** a partition's leader was cut off from Kafka's controller. For minutes nothing was read, and no read was marked stale.

**Cause:** the deposed broker answers with its old end and its old metadata, and Kafka's clients have no reason to ask another.

**Fix:** before each probe, `BrokerSurvey` asks every broker for its list of brokers. When the lists come to differ, the feed makes its clients anew, and starts them from the brokers that all list. If there are none, reads are stale and status says why.
The public admin client cannot ask a chosen broker for metadata, so the survey uses `NetworkClient`, which a new version of kafka-clients may change.

A node that reaches only the deposed broker sees no dispute. So reads are also stale while half or more of the listed brokers do not answer. A broker that hears from the controller soon stops listing dead ones, and a deposed one never does.

**Still unseen:** a node that is cut off together with most of the brokers. Their answers are those of a sound cluster in which a broker has just died. To doubt every silent broker would make all reads stale at each broker's crash.
A question that brokers pass on to the controller would tell the two apart. That was not built.

**Tests:** `BrokerSurveyTest`, on stub brokers. Its `expectedToFailMostBrokersThatAreCutOffTogetherAreNotBelieved` shows what is left. No test in the project has two real brokers.

**Cost:** each topic on each node has one more connection to each broker, with four small requests a second. A feed starts up to 3 s later if a broker is silent. Readers start again when a dispute begins or ends. If one of two brokers dies, reads are stale until Kafka has noticed.
