package io.tidetable.kafka.source;

import io.tidetable.kafka.common.Topic;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A consumer follows its topic's name, so it would read another topic of that name at the old one's offsets. This looks at
 * every id that one consumer learns for the name. Kafka tells only a consumer's deserializers of new metadata.
 */
final class TopicWatch extends PollBudget implements ClusterResourceListener {
    /** From this version on, which came with Kafka 3.1, a fetch names the topic by its id. */
    private static final short FETCH_BY_ID = 13;

    private final Topic topic;
    private final Supplier<Topic> askBrokers;
    private volatile @Nullable Metadata metadata;
    private boolean identified;
    private boolean replaced;

    /** Whether records have come by the topic's name since the brokers last gave its id. */
    private boolean fetchedByName;

    /** @param askBrokers describes the topic that has the name now */
    TopicWatch(Topic topic, Supplier<Topic> askBrokers) {
        this.topic = topic;
        this.askBrokers = askBrokers;
    }

    KafkaConsumer<ByteBuffer, ByteBuffer> openConsumer(Map<String, Object> config) {
        var consumer = BoundedConsumer.of(config, this);
        metadata = BoundedConsumer.metadataOf(consumer);
        return consumer;
    }

    /** The id of the broker that the consumer takes for the partition's leader. */
    Optional<Integer> leaderOf(TopicPartition partition) {
        return Optional.ofNullable(metadata)
                .flatMap(known -> known.currentLeader(partition).leader)
                .map(Node::id);
    }

    @Override
    synchronized void onFetched(short version) {
        fetchedByName |= version < FETCH_BY_ID;
    }

    /** Throws if anything that the consumer has fetched may be of another topic. */
    synchronized void requireSameTopic() {
        look();
        // An id never comes back. So if the name has it after a fetch, it had it during that fetch.
        if (fetchedByName && !replaced) replaced = !askBrokers.get().id().equals(topic.id());
        fetchedByName = false;
        if (replaced) throw new IllegalStateException("topic " + topic.name() + " was missing, or has been made again");
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
        look();
    }

    /** A consumer that has lost the id still knows the leader for a moment, and fetches from it by name. */
    private synchronized void look() {
        Metadata known = metadata;
        Uuid id = known == null ? null : known.topicIds().get(topic.name());
        replaced |= id == null ? identified : !id.toString().equals(topic.id());
        identified |= id != null;
    }
}
