package io.tidetable.core.metadata.decision;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.kind.StreamKind;

/** A stream of one source. R4 folds streams in this order, after the feeds of copies, unless a batch names predecessors. */
public record StreamId(int source, String name) implements Comparable<StreamId> {
    /**
     * Whether its batches free memory, and so are taken at the memory limit too. Dead letters that are sent again leave memory as
     * they are taken, and a sink's dead letter lets that sink go on with its backlog.
     */
    public static StreamId of(Predecessor events) {
        return new StreamId(events.source(), events.stream());
    }

    public boolean freesMemory(Catalog catalog) {
        return (kind().isResend() || kind() == StreamKind.KAFKA_SINK)
                && source == catalog.sourceIndex(Catalog.LETTER_SOURCE);
    }

    public StreamKind kind() {
        return StreamKind.of(name);
    }

    /** Even an empty batch of a feed may close or open the job's gate, so it must wait for its turn as events do. */
    public boolean isFeed() {
        return name.equals(Feed.STREAM);
    }

    /** Written out, since each batch looks its stream up, and the quick compiler does not inline a record's own methods. */
    @Override
    public boolean equals(Object other) {
        return other instanceof StreamId id && source == id.source && name.equals(id.name);
    }

    @Override
    public int hashCode() {
        return 31 * source + name.hashCode();
    }

    @Override
    public int compareTo(StreamId other) {
        int byName = name.compareTo(other.name);
        return byName != 0 ? byName : Integer.compare(source, other.source);
    }
}
