package io.tidetable.core.metadata.decision;

import io.tidetable.wire.BatchKind;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.KafkaFormat;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.upgrade.ReleasedBatch;

/**
 * A batch that makes more than an epoch can hold. One epoch has moved its stream past it, and has only stored its events in
 * rows of {@link #PARTITION}. Partial epochs then apply them in pieces, so nothing of that depends on its sender or its node.
 *
 * @param offset that of its first event
 * @param applied how many of its events the pieces have taken
 * @param hasKind false for a batch that 0.6.0 stored, which only {@link ReleasedBatch} can read
 */
public record StoredBatch(
        StreamId stream,
        long offset,
        int events,
        int applied,
        @Since(Format.V6) boolean hasKind,
        @Since(Format.V6) BatchKind kind) {
    public static final int PARTITION = 0;

    public StoredBatch(StreamId stream, long offset, int events, BatchKind kind) {
        this(stream, offset, events, 0, true, kind);
    }

    public int left() {
        return events - applied;
    }

    public StoredBatch after(int moreEvents) {
        return new StoredBatch(stream, offset, events, applied + moreEvents, hasKind, kind);
    }

    /**
     * Whether the deployed job may get the remaining events. Kafka records were packed in the running job's {@link KafkaFormat},
     * and cannot be read again for another, since their stream has moved past them.
     */
    public boolean suits(JobVersion running, Decision.Deploy deploy) {
        boolean ofKafka = hasKind ? kind == BatchKind.KAFKA_RECORDS : ReleasedBatch.isOfKafka(stream.name());
        if (!ofKafka) return true;
        return stream.source() < deploy.catalog().sources().size()
                && format(running.spec(), running.catalog()) == format(deploy.job(), deploy.catalog());
    }

    private long format(JobSpec job, Catalog catalog) {
        return KafkaFormat.of(catalog.sources().get(stream.source()), job.parameters());
    }
}
