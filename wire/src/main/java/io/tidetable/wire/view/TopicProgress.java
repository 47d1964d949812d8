package io.tidetable.wire.view;

/**
 * How far a source has read a Kafka topic, or some of the topic's partitions.
 *
 * @param lagOffsets offsets that Kafka holds and no epoch has committed, or {@link #UNKNOWN}
 * @param lagMillis the age of the oldest live record that may not have been read. A backfill's records do not count.
 */
public record TopicProgress(String source, String topic, long lagOffsets, long lagMillis, Backfill backfill) {
    public static final long UNKNOWN = -1;

    /**
     * The reading of the topic's history.
     *
     * @param partitions how many have yet to go live. The backfill is over when none has.
     * @param gainPerSecond by how many offsets a second {@code leftOffsets} has lately shrunk
     * @param leftMillis the time that the rest takes at that pace, or {@link #UNKNOWN}
     */
    public record Backfill(int partitions, long readOffsets, long leftOffsets, long gainPerSecond, long leftMillis) {
        public static final Backfill NONE = of(0, 0, 0, 0);

        public static Backfill of(int partitions, long readOffsets, long leftOffsets, long gainPerSecond) {
            long leftMillis =
                    partitions == 0 ? 0 : gainPerSecond > 0 ? (long) (1e3 * leftOffsets / gainPerSecond) : UNKNOWN;
            return new Backfill(partitions, readOffsets, leftOffsets, gainPerSecond, leftMillis);
        }

        public Backfill plus(Backfill other) {
            return of(
                    partitions + other.partitions,
                    readOffsets + other.readOffsets,
                    leftOffsets + other.leftOffsets,
                    gainPerSecond + other.gainPerSecond);
        }
    }

    /** Whether every partition is known to be past its backfill. */
    public boolean isLive() {
        return lagOffsets != UNKNOWN && backfill.partitions == 0;
    }

    /** With other partitions of the same topic. */
    public TopicProgress plus(TopicProgress other) {
        long offsets = lagOffsets == UNKNOWN || other.lagOffsets == UNKNOWN ? UNKNOWN : lagOffsets + other.lagOffsets;
        return new TopicProgress(
                source, topic, offsets, Math.max(lagMillis, other.lagMillis), backfill.plus(other.backfill));
    }
}
