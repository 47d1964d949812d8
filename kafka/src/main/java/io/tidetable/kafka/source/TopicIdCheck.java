package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A consumer follows its topic's name, so it would read another topic of that name at the old one's offsets. It can turn to such
 * a topic only when it learns new metadata, which Kafka tells its deserializers of. After each such change, this asks the brokers
 * for the topic's id before any record is passed on. One thread, but for {@link #onUpdate}.
 */
final class TopicIdCheck extends PollBudget implements ClusterResourceListener {
    /** For this long after a change, a consumer may still fetch by name from the leader that it knew. */
    private static final Duration SETTLING = Duration.ofSeconds(2);

    private final Topic topic;
    private final SourceSettings settings;
    private volatile long updatedNanos = System.nanoTime();
    private long confirmedNanos = updatedNanos;
    private @Nullable Brokers brokers;

    TopicIdCheck(Topic topic, SourceSettings settings) {
        this.topic = topic;
        this.settings = settings;
    }

    /** Call with what was fetched in hand. Throws if that may be of another topic. */
    void requireSameTopic() throws InterruptedException {
        if (confirmedNanos - updatedNanos > SETTLING.toNanos()) {
            close();
            return;
        }
        long askedNanos = System.nanoTime();
        try {
            if (!askForId().equals(topic.id()))
                throw new IllegalStateException("topic " + topic.name() + " has been made again");
        } catch (ExecutionException e) {
            throw new KafkaException(e);
        }
        confirmedNanos = askedNanos;
    }

    private String askForId() throws ExecutionException, InterruptedException {
        if (brokers == null) brokers = new Brokers(settings);
        return brokers.describe(topic).id();
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
        updatedNanos = System.nanoTime();
    }

    /** The consumer calls this as it closes. */
    @Override
    public void close() {
        if (brokers != null) brokers.close();
        brokers = null;
    }
}
