package io.tidetable.kafka.survey;

import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.Topic;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** What a survey asks a broker. None of it needs a right beyond reading the topic. */
final class Questions {
    static final int TIMEOUT_MILLIS = 3000;

    private Questions() {}

    /** The ids of the brokers that this one lists, by their addresses. */
    static KafkaFuture<Map<String, Integer>> brokers(Admin admin) {
        return admin.describeCluster(new DescribeClusterOptions().timeoutMs(TIMEOUT_MILLIS))
                .nodes()
                .thenApply(
                        nodes -> nodes.stream().collect(Collectors.toMap(KnownBrokers::address, Node::id, Math::min)));
    }

    /** Empty if the broker knows no such topic. */
    static Optional<TopicView> topic(Admin admin, String name, @Nullable Topic last)
            throws ExecutionException, InterruptedException {
        try {
            return Optional.of(TopicView.ask(admin, name, last, Duration.ofMillis(TIMEOUT_MILLIS)));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) return Optional.empty();
            throw e;
        }
    }

    /**
     * Asks what a broker must pass on to Kafka's controller. A refusal for want of the right comes from the controller too. Brokers that
     * do not know the question, as with ZooKeeper, are believed.
     */
    static boolean reachesController(Admin admin) throws InterruptedException {
        try {
            admin.describeMetadataQuorum(new DescribeMetadataQuorumOptions().timeoutMs(TIMEOUT_MILLIS))
                    .quorumInfo()
                    .get();
            return true;
        } catch (ExecutionException e) {
            return e.getCause() instanceof ClusterAuthorizationException
                    || e.getCause() instanceof UnsupportedVersionException;
        }
    }
}
