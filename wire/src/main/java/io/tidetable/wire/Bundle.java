package io.tidetable.wire;

import java.util.Arrays;

/**
 * Any number of events in one event's place, for input that has one offset for them all, as a Kafka record with a JSON array has.
 * Given places of their own, they could make a batch look as if each offset had one event, and a resend would be trimmed wrongly.
 *
 * <pre>
 * eleven bytes of 0xff | 0xfe | a {@link Packed} batch, which holds no bundle
 * </pre>
 *
 * No packed event starts that way, as none starts like a {@link Rejected}.
 */
public final class Bundle {
    public static final int FLAG_BYTES = 12;

    private static final byte[] FLAG = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -2};

    private Bundle() {}

    public static boolean isAt(byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, Math.min(to, from + FLAG_BYTES), FLAG, 0, FLAG_BYTES);
    }

    public static byte[] pack(byte[] batch) {
        byte[] bytes = Arrays.copyOf(FLAG, FLAG_BYTES + batch.length);
        System.arraycopy(batch, 0, bytes, FLAG_BYTES, batch.length);
        return bytes;
    }
}
