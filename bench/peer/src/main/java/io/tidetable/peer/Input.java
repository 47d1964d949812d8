package io.tidetable.peer;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The job's records, as plain byte arrays, which are the cheapest thing for Flink to serialize.
 *
 * <pre>
 * record: kind (1) | key length (2) | key | numbers (8 each) | tail
 * </pre>
 */
public final class Input {
    public enum Kind {
        /** Numbers: type, watch_ms, ts. Tail: the video. */
        EVENT,
        /** Tail: the model. */
        VIEWER_IMPORT,
        /** Number: 1 to ban, 0 to lift a ban. */
        VIEWER_FLAG,
        /** Number: what is added to the abuse score. */
        VIEWER_CORRECTION,
        VIDEO_IMPORT,
        VIDEO_FLAG,
        /** Number: what is added to the views. */
        VIDEO_CORRECTION,
        /** Numbers: the four counters and watch_ms. */
        TALLY
    }

    public static final byte[] NO_TAIL = {};

    private static final Kind[] KINDS = Kind.values();
    private static final int KEY_AT = 3;

    private Input() {}

    public static byte[] of(Kind kind, String key, byte[] tail, long... numbers) {
        ByteBuffer record = ByteBuffer.allocate(KEY_AT + key.length() + Long.BYTES * numbers.length + tail.length);
        record.order(Row.ORDER)
                .put((byte) kind.ordinal())
                .putShort((short) key.length())
                .put(bytes(key));
        for (long number : numbers) record.putLong(number);
        return record.put(tail).array();
    }

    /** Latin-1 keeps any bytes as they are, so keys compare as bytes and nothing is decoded. */
    public static byte[] bytes(String key) {
        return key.getBytes(StandardCharsets.ISO_8859_1);
    }

    public static Kind kind(byte[] record) {
        return KINDS[record[0]];
    }

    public static String key(byte[] record) {
        return new String(record, KEY_AT, offset(record, 0) - KEY_AT, StandardCharsets.ISO_8859_1);
    }

    public static long number(byte[] record, int index) {
        return (long) Row.LONGS.get(record, offset(record, index));
    }

    /** Where the number of that index lies, or the tail that follows so many numbers. */
    public static int offset(byte[] record, int index) {
        return KEY_AT + ((record[1] & 0xff) | (record[2] & 0xff) << 8) + Long.BYTES * index;
    }
}
