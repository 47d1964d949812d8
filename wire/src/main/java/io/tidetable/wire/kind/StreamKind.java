package io.tidetable.wire.kind;

/** Who sends a stream. */
public enum StreamKind {
    /** A user's program or command. */
    ORDINARY,
    /** The nodes. Its position says where they go on reading a Kafka partition. */
    KAFKA_SOURCE,
    /** A Kafka sink. It speaks of one cluster's outputs, and means nothing in another. */
    KAFKA_SINK,
    /** The nodes, with another job's output or the changes of its table. */
    FEED,
    /** A restore, with a backup's rows. */
    RESTORE,
    /** A resend of dead letters. */
    RESEND,
    /** A resend of an earlier release. Its position still says which letters count as sent. */
    EARLIER_RESEND;

    public static final String KAFKA_PREFIX = "kafka:";

    /** No topic has a slash in its name. */
    public static final String SINK_PREFIX = KAFKA_PREFIX + "sink/";

    public static final String FEED_NAME = "feed:upstream";

    /** The backup's id follows it. */
    public static final String RESTORE_PREFIX = "restore-";

    /** The names of all streams that have ever sent dead letters again start with this and a dash. */
    public static final String RESEND_STEM = "dead-letters";

    public static final String RESEND_PREFIX = RESEND_STEM + "-kept:";

    public static StreamKind of(String name) {
        if (name.startsWith(KAFKA_PREFIX)) return name.startsWith(SINK_PREFIX) ? KAFKA_SINK : KAFKA_SOURCE;
        if (name.startsWith(RESEND_STEM + "-")) return name.startsWith(RESEND_PREFIX) ? RESEND : EARLIER_RESEND;
        if (name.startsWith(RESTORE_PREFIX)) return RESTORE;
        return name.equals(FEED_NAME) ? FEED : ORDINARY;
    }

    public boolean isKafka() {
        return this == KAFKA_SOURCE || this == KAFKA_SINK;
    }

    /** Whether it carries dead letters, or says which of them count as sent. */
    public boolean isResend() {
        return this == RESEND || this == EARLIER_RESEND;
    }

    /** Whether closing a prefix of its name closes it. Resends, sinks and feeds cannot go on under another name. */
    public boolean closesByPrefix() {
        return switch (this) {
            case ORDINARY, KAFKA_SOURCE, RESTORE, EARLIER_RESEND -> true;
            case KAFKA_SINK, FEED, RESEND -> false;
        };
    }
}
