package io.tidetable.peer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A row in Flink's state: one byte array, changed in place, so that an event makes no garbage in the old generation.
 *
 * <pre>
 * video:  7 numbers (8 each)
 * viewer: 11 numbers (8 each) | model (4 each) | last video, with room to spare
 * </pre>
 *
 * Valkey gets it packed: the numbers as varints, and no spare room. The first four numbers count the types of event.
 */
public final class Row {
    public static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    public static final int MODEL_SIZE = 32;

    public static final int VIEWS = 0;
    public static final int WATCH_MS = 4;
    public static final int DROPPED = 5;
    public static final int FLAG = 6;
    public static final int WATCH_AVG = 7;
    public static final int ABUSE_SCORE = 8;
    public static final int LAST_TS = 9;
    public static final int VIDEO_LENGTH = 10;
    public static final int VIDEO_NUMBERS = 7;
    public static final int VIEWER_NUMBERS = 11;

    public static final int MODEL_AT = VIEWER_NUMBERS * Long.BYTES;
    public static final int VIDEO_AT = MODEL_AT + MODEL_SIZE * Float.BYTES;

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ORDER);
    private static final VarHandle FLOATS = MethodHandles.byteArrayViewVarHandle(float[].class, ORDER);
    private static final int USUAL_VIDEO_BYTES = 16;

    private Row() {}

    public static byte[] newViewer() {
        return new byte[VIDEO_AT + USUAL_VIDEO_BYTES];
    }

    public static byte[] newVideo() {
        return new byte[VIDEO_NUMBERS * Long.BYTES];
    }

    public static long get(byte[] row, int field) {
        return (long) LONGS.get(row, field * Long.BYTES);
    }

    public static void set(byte[] row, int field, long value) {
        LONGS.set(row, field * Long.BYTES, value);
    }

    public static void add(byte[] row, int field, long value) {
        set(row, field, get(row, field) + value);
    }

    public static float element(byte[] row, int element) {
        return (float) FLOATS.get(row, MODEL_AT + element * Float.BYTES);
    }

    public static void setElement(byte[] row, int element, float value) {
        FLOATS.set(row, MODEL_AT + element * Float.BYTES, value);
    }

    public static byte[] pack(byte[] row) {
        boolean viewer = row.length >= VIDEO_AT;
        int numbers = viewer ? VIEWER_NUMBERS : VIDEO_NUMBERS;
        int tail = viewer ? VIDEO_AT - MODEL_AT + (int) get(row, VIDEO_LENGTH) : 0;
        int size = tail;
        for (int field = 0; field < numbers; field++) size += (70 - Long.numberOfLeadingZeros(get(row, field) | 1)) / 7;
        byte[] packed = new byte[size];
        int at = 0;
        for (int field = 0; field < numbers; field++) {
            long rest = get(row, field);
            for (; rest >>> 7 != 0; rest >>>= 7) packed[at++] = (byte) (rest | 0x80);
            packed[at++] = (byte) rest;
        }
        System.arraycopy(row, numbers * Long.BYTES, packed, at, tail);
        return packed;
    }

    public static byte[] unpack(byte[] packed, int numbers) {
        ByteBuffer from = ByteBuffer.wrap(packed);
        byte[] row = new byte[numbers * Long.BYTES + packed.length];
        for (int field = 0; field < numbers; field++) {
            byte next = -1;
            for (int shift = 0; next < 0; shift += 7) {
                next = from.get();
                add(row, field, (long) (next & 0x7f) << shift);
            }
        }
        from.get(row, numbers * Long.BYTES, from.remaining());
        return row;
    }
}
