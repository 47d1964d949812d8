package io.tidetable.kafka;

import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Notices when a consumer gets new metadata, which Kafka tells only its deserializers. A consumer follows its topic's name,
 * so from that moment it may be reading another topic of that name, at the old one's offsets.
 */
final class MetadataWatch extends ByteBufferDeserializer implements ClusterResourceListener {
    private final AtomicBoolean updated = new AtomicBoolean();

    @Override
    public void onUpdate(ClusterResource cluster) {
        updated.set(true);
    }

    /** Since the last call. */
    boolean takeUpdate() {
        return updated.getAndSet(false);
    }
}
