package io.tidetable.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How a row goes into a backup and back with the time at which it expires. That is one more field, before the row's own.
 * A row that is loaded in this form is no change of its table.
 *
 * <pre>
 * in an import event's place:  eleven bytes of 0xff | 0xfd | key | deadline | the row's fields
 * </pre>
 *
 * No packed import event starts that way, since it starts with the length of its key.
 */
public final class Deadlines {
    /** Batch time in milliseconds since 1970, or {@link #NEVER}, or {@link #RENEWED}. No job can give a field this name. */
    public static final Catalog.Field FIELD =
            new Catalog.Field(":deadline", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);

    public static final long NEVER = 0;

    /** The row gets its table's whole lifetime, as after any other write. */
    public static final long RENEWED = -1;

    public static final int FLAG_BYTES = 12;

    private static final byte[] FLAG = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -3};

    private Deadlines() {}

    /** These fields, with {@link #FIELD} at that position. */
    public static List<Catalog.Field> insert(List<Catalog.Field> fields, int position) {
        List<Catalog.Field> all = new ArrayList<>(fields);
        all.add(position, FIELD);
        return all;
    }

    public static boolean isAt(byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, Math.min(to, from + FLAG_BYTES), FLAG, 0, FLAG_BYTES);
    }

    /** An import event in this form, with the deadline {@link #RENEWED}. */
    public static byte[] renewed(byte[] event, int from, int length) {
        PackedReader in = new PackedReader(event, from, from + length);
        in.skip(in.length());
        int keyBytes = in.position() - from;
        return ByteBuffer.allocate(FLAG_BYTES + length + 1)
                .put(FLAG)
                .put(event, from, keyBytes)
                .put((byte) Packed.zigzag(RENEWED))
                .put(event, from + keyBytes, length - keyBytes)
                .array();
    }

    public static byte[] flagged(byte[] record, int from, int length) {
        byte[] bytes = Arrays.copyOf(FLAG, FLAG_BYTES + length);
        System.arraycopy(record, from, bytes, FLAG_BYTES, length);
        return bytes;
    }
}
