package io.tidetable.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.utils.Time;

/**
 * Puts a question to brokers that they must pass on to Kafka's controller. One that is cut off holds it for long, and all that
 * follows on that connection, so this has connections of its own. One thread.
 */
record ControllerProbe(NetworkClient client) implements AutoCloseable {
    private static final int POLL_MILLIS = 10;
    private static final TopicPartition QUORUM = Topic.CLUSTER_METADATA_TOPIC_PARTITION;

    /** A refusal for want of the right comes from the controller too. */
    private static final Set<Errors> FROM_CONTROLLER = Set.of(Errors.NONE, Errors.CLUSTER_AUTHORIZATION_FAILED);

    /** Whether the controller answers through any of them in that time. True too where there is no telling, as with ZooKeeper. */
    boolean answers(List<Node> brokers, Duration patience) throws InterruptedException {
        // Answers to an earlier call may be of any age.
        var _ = client.poll(0, Time.SYSTEM.milliseconds());
        long deadline = Time.SYSTEM.hiResClockMs() + patience.toMillis();
        Set<Node> asked = new HashSet<>();
        do {
            if (Thread.interrupted()) throw new InterruptedException();
            for (Node broker : brokers) if (!asked.contains(broker) && send(broker)) asked.add(broker);
            if (client.poll(POLL_MILLIS, Time.SYSTEM.milliseconds()).stream().anyMatch(ControllerProbe::reassures))
                return true;
        } while (Time.SYSTEM.hiResClockMs() < deadline);
        return false;
    }

    private boolean send(Node broker) {
        long now = Time.SYSTEM.milliseconds();
        if (!client.ready(broker, now)) return false;
        var question = new DescribeQuorumRequest.Builder(DescribeQuorumRequest.singletonRequest(QUORUM));
        client.send(client.newClientRequest(broker.idString(), question, now, true), now);
        return true;
    }

    private static boolean reassures(ClientResponse response) {
        return response.versionMismatch() != null
                || (response.hasResponse()
                        && FROM_CONTROLLER.containsAll(
                                response.responseBody().errorCounts().keySet()));
    }

    @Override
    public void close() {
        client.close();
    }
}
