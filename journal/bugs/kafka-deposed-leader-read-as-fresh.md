# A source stayed with a deposed broker

Found by a model testing the Kafka connectors.

**Showed:** a partition's leader was cut off from Kafka's controller. For minutes nothing was read, and no read was marked stale.

**Cause:** the deposed broker answers with its old end and its old metadata, and Kafka's clients have no reason to ask another.

**Fix:** before each probe, `BrokerSurvey` asks every broker for its list of brokers. When the lists come to differ, the feed makes its clients anew, and starts them from the brokers that all list. If there are none, reads are stale and status says why.
The public admin client cannot ask a chosen broker for metadata, so the survey uses `NetworkClient`, which a new version of kafka-clients may change.

A node that reaches only the deposed broker sees no dispute. So reads are also stale while half or more of the listed brokers do not answer. A broker that hears from the controller soon stops listing dead ones, and a deposed one never does.

A node may also be cut off together with most of the brokers. Their answers are those of a sound cluster in which a broker has just died, and to doubt every silent broker would make all reads stale at each crash.
So while a listed broker is silent, `ControllerProbe` asks the others to describe the controllers' quorum, which they must pass on. Reads are stale unless an answer comes back. A refusal for want of the right counts, since it is the controller's.
With four real brokers, a crash of one made no read stale. With two of the three others cut off from the controller and the third gone, reads were stale after about 1.25 s.
Brokers that use ZooKeeper do not know that question, and are believed.

**Tests:** `BrokerSurveyTest`, on stub brokers. No test in the project has two real brokers.

**Cost:** each topic on each node has one more connection to each broker, with four small requests a second. A feed starts up to 3 s later if a broker is silent. Readers start again when a dispute begins or ends. If one of two brokers dies, reads are stale until Kafka has noticed.
While a listed broker is silent, each round also puts one question to the controller through each of the others, and reads are stale while Kafka has no controller.
