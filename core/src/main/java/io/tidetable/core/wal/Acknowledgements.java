package io.tidetable.core.wal;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;

/** The one way by which a caller is told that its update is saved, or how it was judged. */
final class Acknowledgements {
    private final int commitsPerInterval;

    Acknowledgements(int commitsPerInterval) {
        this.commitsPerInterval = commitsPerInterval;
    }

    /** Clients take an id's lifetime for a number of intervals, so in epochs it would promise too much. */
    long intervalsOf(long epochs) {
        return epochs / commitsPerInterval;
    }

    /** @param partition that of the update's row */
    void send(int partition, Caller caller, Reply answer) {
        caller.reply(answer);
    }
}
