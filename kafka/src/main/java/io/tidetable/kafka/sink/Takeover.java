package io.tidetable.kafka.sink;

import io.tidetable.kafka.common.SinkSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;

/**
 * Makes a starting sink the only one that writes its output to its topic. The cluster that was backed up may still run, and so may
 * another restore of the same backup.
 *
 * <p>Each restore writes its own cluster's id into the backed-up sink's group, under that sink's transactional id. So Kafka lets
 * only one restore do that at a time, and the next one learns whom it must stop. The calls block.
 */
record Takeover(SinkSettings settings, Inheritance inheritance) {
    /** Whether the sink of a related cluster has this topic, though it may not have written a record yet. */
    boolean hasRival() {
        if (offsetOf(inheritance.cluster()).filter(SinkProgress::isHandedOver).isPresent()) return true;
        return inheritance.predecessors().stream()
                .flatMap(each -> offsetOf(each.cluster()).stream())
                .anyMatch(offset -> SinkProgress.heir(offset).orElse(0) != inheritance.cluster());
    }

    /**
     * Stops every other such sink, which then waits for a start.
     *
     * @throws IllegalStateException if the account lacks a right
     */
    void run() {
        Set<Long> stopped = new HashSet<>(Set.of(inheritance.cluster()));
        stopHeir(inheritance.cluster(), stopped);
        for (int place = inheritance.predecessors().size() - 1; place >= 0; place--) {
            long cluster = inheritance.predecessors().get(place).cluster();
            long restoredFrom = inheritance.before(place);
            stop(cluster, stopped);
            // A sink that has begun has stopped those before it.
            if (offsetOf(cluster)
                    .flatMap(SinkProgress::parse)
                    .filter(progress -> progress.restoredFrom() == restoredFrom)
                    .isPresent()) return;
        }
    }

    private void stopHeir(long cluster, Set<Long> stopped) {
        offsetOf(cluster).ifPresent(offset -> SinkProgress.heir(offset).ifPresent(heir -> stop(heir, stopped)));
    }

    private void stop(long cluster, Set<Long> stopped) {
        if (!stopped.add(cluster)) return;
        String id = settings.id(cluster);
        var fence = new KafkaProducer<byte[], byte[]>(settings.producerConfig(id));
        try (var consumer = SinkWriter.consumer(settings, id)) {
            fence.initTransactions();
            stopHeir(cluster, stopped);
            // The heir may have moved this cursor until it was stopped.
            new SinkTransactions(settings, fence, consumer.groupMetadata(), Optional.empty())
                    .saveOffset(offsetOf(cluster)
                            .flatMap(SinkProgress::parse)
                            .map(progress -> progress.handedTo(inheritance.cluster()))
                            .orElse(SinkProgress.onlyHandedTo(inheritance.cluster())));
        } catch (KafkaException e) {
            if (e instanceof AuthorizationException || e.getCause() instanceof AuthorizationException)
                throw lacksRights(cluster);
            throw e;
        } finally {
            fence.close(Duration.ZERO);
        }
    }

    /** The brokers answer only once that sink's last commit has gone one way or the other. */
    private Optional<OffsetAndMetadata> offsetOf(long cluster) {
        try (var consumer = SinkWriter.consumer(settings, settings.id(cluster))) {
            return SinkWriter.committed(consumer, settings.topic());
        } catch (GroupAuthorizationException e) {
            if (cluster == inheritance.cluster()) throw e;
            throw lacksRights(cluster);
        }
    }

    private IllegalStateException lacksRights(long cluster) {
        return new IllegalStateException(
                "the sink of the cluster that was backed up, or of another restore, might write to it too, and cannot be stopped."
                        + " To go on, give the account the rights to read the group " + settings.id(cluster)
                        + " and to write the transactional id of that name");
    }
}
