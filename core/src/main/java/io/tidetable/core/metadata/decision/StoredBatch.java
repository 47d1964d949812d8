package io.tidetable.core.metadata.decision;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.KafkaFormat;
import io.tidetable.wire.upgrade.ReleasedBatch;

/**
 * A batch that 0.6.0 or an earlier release was applying in pieces when it stopped. Its stream has moved past it, and its events
 * are in rows of {@link #PARTITION}.
 *
 * @param offset that of its first event
 * @param applied how many of its events the pieces have taken
 */
public record StoredBatch(StreamId stream, long offset, int events, int applied) {
    public static final int PARTITION = 0;

    public int left() {
        return events - applied;
    }

    public StoredBatch finished() {
        return new StoredBatch(stream, offset, events, events);
    }

    /**
     * Whether the deployed job may get the remaining events. Kafka records were packed in the running job's {@link KafkaFormat},
     * and cannot be read again for another, since their stream has moved past them.
     */
    public boolean suits(JobVersion running, Decision.Deploy deploy) {
        if (!ReleasedBatch.isOfKafka(stream.name())) return true;
        return stream.source() < deploy.catalog().sources().size()
                && format(running.spec(), running.catalog()) == format(deploy.job(), deploy.catalog());
    }

    private long format(JobSpec job, Catalog catalog) {
        return KafkaFormat.of(catalog, stream.source(), job.parameters());
    }
}
