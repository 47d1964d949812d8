package io.tidetable.kafka.source;

import io.tidetable.kafka.common.Topic;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A consumer follows its topic's name, so it would read another topic of that name at the old one's offsets. This looks at
 * every id that one consumer learns for the name. Kafka tells only a consumer's deserializers of new metadata.
 */
final class TopicWatch extends PollBudget implements ClusterResourceListener {
    private final Topic topic;
    private volatile @Nullable Metadata metadata;
    private boolean identified;
    private boolean replaced;

    TopicWatch(Topic topic) {
        this.topic = topic;
    }

    KafkaConsumer<ByteBuffer, ByteBuffer> openConsumer(Map<String, Object> config) {
        var consumer = BoundedConsumer.of(config, this);
        metadata = BoundedConsumer.metadataOf(consumer);
        return consumer;
    }

    /** Throws if anything that the consumer has fetched may be of another topic. */
    synchronized void requireSameTopic() {
        look();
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
