package io.tidetable.client;

import io.tidetable.wire.Reply;

/**
 * Events were sent at offsets that were taken, so they were not applied, and they are not known to be the events that
 * took them. Nothing of a batch from {@link Tidetable#send} was applied. Of a {@link Producer}'s batch, the events at free offsets were.
 * A sender that is sure to have sent the same before may go on from {@link #nextOffset}.
 */
public final class OverlapException extends TidetableException {
    private final long from;
    private final long to;
    private final long nextOffset;
    private final long epoch;
    private final boolean differs;

    /** @param differs whether some are known to be other events */
    public OverlapException(String stream, long from, long to, Reply.Committed position, boolean differs) {
        super("offsets " + from + " to " + to + " of stream '" + stream + "' were taken by events that "
                + (differs ? "differ from these" : "can no longer be compared with these")
                + ", so these were not applied" + (differs ? "" : ", unless an earlier sending took them"));
        this.from = from;
        this.to = to;
        this.nextOffset = position.nextOffset();
        this.epoch = position.epoch();
        this.differs = differs;
    }

    public long from() {
        return from;
    }

    /** The offset after the last that is in question. */
    public long to() {
        return to;
    }

    /** Where the stream stands. */
    public long nextOffset() {
        return nextOffset;
    }

    /** A committed epoch that holds the stream up to there. */
    public long epoch() {
        return epoch;
    }

    public boolean differs() {
        return differs;
    }
}
