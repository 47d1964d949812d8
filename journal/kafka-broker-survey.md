# Asking each Kafka broker, with public calls only

## The problem

[An earlier change](kafka-positions-and-sinks.md) deleted the survey of the brokers, because it was built on Kafka's internal classes. That broke P6: a leader that is cut off from Kafka's controller
hid new records for about 30 s, and no read was marked stale. `CutOffBrokersTest` has the deleted survey's cases as clients see them, on stub brokers, and five of its six fail without the survey.
`TwoBrokersTest` now checks the mark with real brokers too, but passed four runs without the survey, probably because Kafka's clients happened to ask the sound broker.

## Options

| option | verdict |
| --- | --- |
| Confirm the leader and its epoch with a second admin client | `describeTopics` gives no leader epoch, and goes to "the least loaded" broker, which may be the deposed one again. The bootstrap address does not choose it. |
| Ask the controller in every round, by `describeMetadataQuorum` | It shows that one broker reaches the controller, and not that the leader does. It also loads the controller with four requests a second for each node and topic. |
| Compare the brokers' `finalizedFeaturesEpoch`, which `describeFeatures` can ask of a chosen broker | One client would do. But nothing promises that this number follows the metadata log, and a broker that lags on any record would make reads stale. Not built. |
| A new consumer for each broker and round | Its first request does go to the bootstrap address. That is four TLS handshakes a second for each broker, node and topic. |
| **An admin client for each broker, pinned to it** | Chosen. |

`describeFeatures` takes a broker's id, needs no right, and opens a connection. `NetworkClient.leastLoadedNode` prefers an idle connection, so later calls, made one at a time, go to that broker.
That preference is not promised either, so it is checked: an answer counts only while the client's metric `connection-creation-total` is unchanged. If a later Kafka chose otherwise, reads would turn stale, and not wrong.

The rules are those of the deleted survey, with two changes. Leaders are compared by id, since no public call gives their epochs. A cut-off leader cannot lose a partition to another broker's visible writes and then regain it,
because it would have to rejoin the in-sync replicas through the controller. And the client that asks for the ends is replaced whenever the leaders change, since it caches them.

## Cost

A round is still one round trip. Each node has one thread and up to two connections for each broker and topic, where the internal classes needed no thread. That was not measured with many brokers.
