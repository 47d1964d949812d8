package io.tidetable.wire;

import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;

/** The stated limits that clients and nodes share. */
public final class Limits {
    public static final int KEY_BYTES = 1024;
    public static final int READ_KEYS = 10_000;
    public static final int STREAM_NAME_BYTES = 256;
    /** The streams that one batch may follow. */
    public static final int PREDECESSORS = 128;

    public static final int EVENT_BYTES = 1 << 20;
    /** A dead letter holds a whole event, and its key and cause as well, so the event that imports one may be larger. */
    public static final int LETTER_BYTES = EVENT_BYTES + (16 << 10);

    public static final int BATCH_BYTES = 8 << 20;
    public static final int UPDATE_BYTES = 1 << 20;
    public static final int JAR_BYTES = 15 << 20;
    public static final int FRAME_BYTES = 16 << 20;

    /** The most rows in one page of a query's answer. */
    public static final int PAGE_ROWS = 1000;

    /** The most bytes of rows in such a page, so that one HTTP reply can hold it. */
    public static final int PAGE_BYTES = 6 << 20;

    /** For how many epochs after its birth a client-made request id is remembered. */
    public static final int REQUEST_ID_EPOCHS = 120;

    /** For how many epochs after its birth a dated key is remembered. It is fixed, since every node must agree on it. */
    public static final int DATED_KEY_EPOCHS = 1400;

    /** For about how long a node holds a producer's progress report at most, before it asks for the next. */
    public static final int PROGRESS_REPORT_HOLD_MILLIS = 1000;

    /** For how long a silent producer keeps reads stale, unless it was behind. */
    public static final int PRODUCER_SILENCE_MILLIS = 5000;

    /** For how long after the controller last heard it a node goes on giving its rows, map and job as current. */
    public static final int READ_LEASE_MILLIS = 700;

    private Limits() {}

    /** The most that one event of that source takes. */
    public static int eventBytes(String source) {
        return source.equals(Catalog.LETTER_SOURCE) ? LETTER_BYTES : EVENT_BYTES;
    }

    /** The most bytes that one entry may take in a batch of that kind for that source. */
    public static int entryBytes(BatchKind kind, String source) {
        return eventBytes(source) + (kind == BatchKind.KAFKA_RECORDS ? KafkaEntry.HEADER_BYTES : 0);
    }
}
