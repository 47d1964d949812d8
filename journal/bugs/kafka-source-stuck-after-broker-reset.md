# Reads stayed stale for minutes after a broker's reset

Found by a model testing the Kafka connectors.

**Showed:** a broker hung, and its machine was reset. Every node said "no broker answers" for four minutes after Kafka was back.

**Cause:** Kafka's admin client waits very long for the answer to a connection's first request, and the feed kept one client for ever.

**Fix:** a probe that times out closes the admin client, and the next makes a new one.

**Tests:** `KafkaSourceTest.connectionsThatAreNeverAnsweredNorClosedAreGivenUp`.

**Cost:** a new connection every four seconds during an outage.
