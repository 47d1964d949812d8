package io.tidetable.kafka.log;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A place in a partition's log, as one stream offset, so that the leader epoch commits and is backed up with Kafka's offset.
 * Kafka's offset alone does not say which records were read: a broker that loses its tail gives the same offsets to others.
 *
 * <pre>
 * decimal: leader epoch + 1, or nothing if it is unknown | Kafka's offset, in 13 digits
 * </pre>
 *
 * Records that replace lost ones have a later leader epoch. So the stream moves forward even where Kafka's offset goes back.
 *
 * @param leaderEpoch an epoch by whose end the log reached the offset, or -1
 * @param offset that of the next record to read
 */
public record Position(int leaderEpoch, long offset) {
    private static final long OFFSETS = 10_000_000_000_000L;
    private static final long LEADER_EPOCHS = 900_000;

    public Position {
        if (offset >= OFFSETS || leaderEpoch >= LEADER_EPOCHS)
            throw new IllegalArgumentException("offset " + offset + " in leader epoch " + leaderEpoch
                    + " is past the limits of " + OFFSETS + " and " + LEADER_EPOCHS + ": use a new topic");
    }

    public static Position of(long streamOffset) {
        return new Position((int) (streamOffset / OFFSETS) - 1, offsetIn(streamOffset));
    }

    public static long offsetIn(long streamOffset) {
        return streamOffset % OFFSETS;
    }

    public long streamOffset() {
        return (leaderEpoch + 1) * OFFSETS + offset;
    }

    /** A start has the epoch that led when it was chosen, so the records after it may have older ones. */
    public Position advance(long nextOffset, Optional<Integer> recordsEpoch) {
        return new Position(Math.max(leaderEpoch, recordsEpoch.orElse(-1)), nextOffset);
    }

    /** Back at the offset from which Kafka's log differs from what was read. Only a later leader can have cut it there. */
    public Position divergeAt(long firstLost) {
        return new Position(leaderEpoch + 1, firstLost);
    }

    /** Given the epoch, a consumer asks the leader whether its log still reaches the offset, before it fetches. */
    public OffsetAndMetadata forSeek() {
        return new OffsetAndMetadata(offset, Optional.of(leaderEpoch).filter(epoch -> epoch >= 0), "");
    }
}
