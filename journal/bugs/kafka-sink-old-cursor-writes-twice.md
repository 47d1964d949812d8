# A sink took an old cursor from a deposed broker

Found by a model testing the Kafka connectors.

**Showed:** while the coordinator of its group was cut off from the controller, a new writer committed records that the topic had already.

**Cause:** the producer fenced through the real coordinator, while the consumer that reads the cursor could pick the deposed one.

**Fix:** a writer [surveys the brokers](kafka-deposed-leader-read-as-fresh.md) for its producer, and again after the fence for the consumer that reads the cursor.

**Rejected on paper:** to write the cursor back as proof that the coordinator is real. An old cursor would then replace the true one.

**Tests:** `BrokerSurveyTest`.

**Cost:** a new writer takes two surveys, each up to 3 s if a broker is silent.
