package io.tidetable.kafka.log;

import java.util.Optional;

/**
 * Where the last leader epoch but one ended in what has been read of a partition. A leader that lacks the reader's epoch names the
 * end of an earlier one in its own log. That is where the logs part only if that epoch went at least as far in the log that was
 * read. After two unclean elections it may not have.
 *
 * @param epoch that of the last record read, or a later one
 * @param ended its leader epoch is -1 if no epoch is known to have ended
 */
public record EpochHistory(int epoch, Position ended) {

    public EpochHistory with(int leaderEpoch, long offset) {
        if (leaderEpoch == epoch) return this;
        return new EpochHistory(leaderEpoch, epoch >= 0 && leaderEpoch > epoch ? new Position(epoch, offset) : ended);
    }

    /**
     * The history that goes on from where the leader says that the logs part, unless they may part elsewhere.
     *
     * @param end of the leader's last epoch that is no later than the reader's
     */
    public Optional<EpochHistory> partingAt(Position end) {
        boolean unknown = end.leaderEpoch() >= 0
                && (end.leaderEpoch() < ended.leaderEpoch()
                        || (end.leaderEpoch() == ended.leaderEpoch() && end.offset() > ended.offset()));
        return unknown ? Optional.empty() : Optional.of(new EpochHistory(end.leaderEpoch(), ended));
    }
}
