package io.tidetable.client;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;

/** The batch leaves a gap in its stream, or is not what was committed at its offsets. */
public final class ConflictException extends RefusedException {
    private final long nextOffset;
    private final boolean differs;

    public ConflictException(Reply.Conflict conflict) {
        super(Refusal.INVALID, conflict.message());
        this.nextOffset = conflict.nextOffset();
        this.differs = conflict.differs();
    }

    /** Where the stream stands. */
    public long nextOffset() {
        return nextOffset;
    }

    public boolean differs() {
        return differs;
    }
}
