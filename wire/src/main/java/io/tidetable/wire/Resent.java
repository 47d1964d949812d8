package io.tidetable.wire;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A dead letter that is sent again, as an event of {@link Catalog#LETTER_SOURCE}. The epoch that gives its record to the
 * job also removes the letter, so a letter is gone if and only if it has been taken.
 *
 * <pre>
 * eleven bytes of 0xff | 0xfc | the letter's key, stage and source, each behind its length | a {@link Packed} batch
 * </pre>
 *
 * The batch is the letter's record, or the events that were decoded from it. No packed import event starts that way.
 *
 * @param source the source by whose fields the batch is packed
 */
public record Resent(byte[] key, String stage, String source) {
    /** The stage of a letter whose event failed before the first shuffle. */
    public static final String READING = "(read)";

    /** The stage of a letter whose sender could not pack it. */
    public static final String DECODING = "(decode)";

    private static final byte[] FLAG = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -4};

    public static boolean isAt(byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, Math.min(to, from + FLAG.length), FLAG, 0, FLAG.length);
    }

    /**
     * Leaves the reader at the batch.
     *
     * @throws MalformedException if it is cut short
     */
    public static Resent read(byte[] bytes, PackedReader in) {
        in.skip(FLAG.length);
        return new Resent(
                next(bytes, in),
                new String(next(bytes, in), StandardCharsets.UTF_8),
                new String(next(bytes, in), StandardCharsets.UTF_8));
    }

    public byte[] withRecord(byte[] record) {
        var out = header();
        add(out, record);
        return out.toByteArray();
    }

    public byte[] withEvents(byte[] batch) {
        var out = header();
        out.writeBytes(batch);
        return out.toByteArray();
    }

    private ByteArrayOutputStream header() {
        var out = new ByteArrayOutputStream();
        out.writeBytes(FLAG);
        add(out, key);
        add(out, stage.getBytes(StandardCharsets.UTF_8));
        add(out, source.getBytes(StandardCharsets.UTF_8));
        return out;
    }

    private static void add(ByteArrayOutputStream out, byte[] bytes) {
        byte[] length = new byte[Packed.varintSize(bytes.length)];
        Packed.putVarint(length, 0, bytes.length);
        out.writeBytes(length);
        out.writeBytes(bytes);
    }

    private static byte[] next(byte[] bytes, PackedReader in) {
        return Arrays.copyOfRange(bytes, in.skip(in.length()), in.position());
    }
}
