package io.tidetable.core.state;

/**
 * A batch that makes more than an epoch can hold. One epoch has moved its stream past it, and has only stored its events in
 * rows of {@link #PARTITION}. Partial epochs then apply them in pieces, so nothing of that depends on its sender or its node.
 *
 * @param offset that of its first event
 * @param applied how many of its events the pieces have taken
 */
public record StoredBatch(StreamId stream, long offset, int events, int applied) {
    public static final int PARTITION = 0;

    public int left() {
        return events - applied;
    }

    public StoredBatch after(int moreEvents) {
        return new StoredBatch(stream, offset, events, applied + moreEvents);
    }
}
