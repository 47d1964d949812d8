package io.tidetable.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Input that its sender could not pack, sent in an event's place so that it becomes a dead letter exactly once (R5).
 *
 * <pre>
 * twelve bytes of 0xff | varint length | cause in UTF-8 | the input
 * </pre>
 *
 * No packed event starts that way: it would be an overlong number, or two doubles that are both an unusual NaN.
 */
public record Rejected(String cause, byte[] input) {
    private static final int FLAG_BYTES = 12;

    public static boolean isAt(byte[] bytes, int from, int to) {
        if (to - from <= FLAG_BYTES) return false;
        for (int at = from; at < from + FLAG_BYTES; at++) {
            if (bytes[at] != -1) return false;
        }
        return true;
    }

    /** @throws MalformedException if it is cut short */
    public static Rejected unpack(byte[] bytes, int from, int to) {
        var in = new PackedReader(bytes, from + FLAG_BYTES, to);
        int length = in.length();
        String cause = new String(bytes, in.skip(length), length, StandardCharsets.UTF_8);
        return new Rejected(cause, Arrays.copyOfRange(bytes, in.position(), to));
    }

    public byte[] pack() {
        byte[] text = cause.getBytes(StandardCharsets.UTF_8);
        byte[] bytes = new byte[FLAG_BYTES + Packed.varintSize(text.length) + text.length + input.length];
        Arrays.fill(bytes, 0, FLAG_BYTES, (byte) -1);
        int at = Packed.putVarint(bytes, FLAG_BYTES, text.length);
        System.arraycopy(text, 0, bytes, at, text.length);
        System.arraycopy(input, 0, bytes, at + text.length, input.length);
        return bytes;
    }
}
