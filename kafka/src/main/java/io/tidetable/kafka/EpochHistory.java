package io.tidetable.kafka;

import io.tidetable.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * Where the last leader epoch but one ended in what has been read of a partition. A leader that lacks the reader's epoch names the
 * end of an earlier one in its own log. That is where the logs part only if that epoch went at least as far in the log that was
 * read. After two unclean elections it may not have. One thread.
 */
final class EpochHistory {
    /** That of the last record read, or a later one. */
    private int epoch = -1;

    private @Nullable Position ended;

    /** @param stored what {@link #streamOffset} gave, or 0 */
    void startFrom(Position at, long stored) {
        epoch = at.leaderEpoch();
        ended = stored == 0 || stored == Request.Produce.CLOSED ? null : Position.of(stored);
    }

    void onRecord(int leaderEpoch, long offset) {
        if (epoch >= 0 && leaderEpoch > epoch) ended = new Position(epoch, offset);
        epoch = leaderEpoch;
    }

    /**
     * Whether the logs part where the leader says. If so, the history goes on from there.
     *
     * @param end of the leader's last epoch that is no later than the reader's
     */
    boolean partsAt(Position end) {
        Position known = ended;
        boolean unknown = known != null
                && end.leaderEpoch() >= 0
                && (end.leaderEpoch() < known.leaderEpoch()
                        || (end.leaderEpoch() == known.leaderEpoch() && end.offset() > known.offset()));
        if (!unknown) epoch = end.leaderEpoch();
        return !unknown;
    }

    long streamOffset() {
        return ended == null ? 0 : ended.streamOffset();
    }
}
