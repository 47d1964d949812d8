package io.tidetable.kafka;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;

/**
 * Where a sink starts whose cursor the brokers lack. On a topic that has never had a record, that is the output's first. Any
 * other topic may hold these records already, from the cluster that was backed up or from before the cursor was lost, so the
 * sink waits for an operator's {@code start}.
 *
 * <p>Parameters carry over through deploys and restores, so a start names an id, which is good once. The id is the cluster's,
 * and the number of starts that the output has used, which is the offset of a stream without events.
 */
record SinkStart(SinkSettings settings, Tidetable cluster) {
    /** Every job has this source. */
    private static final String SOURCE = Catalog.IMPORT_PREFIX + Catalog.DEAD_LETTERS;

    /** @throws IllegalStateException if the sink must wait for an operator */
    OutputCursor choose(boolean topicIsNew) {
        long used = used();
        if (isNamed(used))
            return Futures.await(OutputCursor.from(settings.start().split("@", 2)[0], cluster.session()));
        // The very first and not the oldest, so that the sink can count those that went before the brokers answered.
        if (topicIsNew) return OutputCursor.fromEpoch(1);
        throw new IllegalStateException(
                ("it has had records, and the brokers have no cursor of this sink, as after a restore"
                                + " or the loss of its consumer group, so records might be written twice. To go on, name a new"
                                + " topic, or deploy with %s=WHERE%s, where WHERE is oldest, now or an epoch")
                        .formatted(settings.startParameter(), id(used)));
    }

    /** Call once the brokers have a cursor, and before any record is written. */
    void useUp() {
        if (settings.start().isEmpty()) return;
        long used = used();
        if (isNamed(used))
            Futures.await(cluster.send(stream(), used, used + 1, new EventBatch(cluster.source(SOURCE))));
    }

    private boolean isNamed(long used) {
        return settings.start().endsWith(id(used));
    }

    private String id(long used) {
        return "@%x.%d".formatted(cluster.map().cluster(), used);
    }

    private long used() {
        return Futures.await(cluster.position(SOURCE, stream()));
    }

    private String stream() {
        return "sink-starts:" + settings.output();
    }
}
