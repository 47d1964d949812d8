package io.tidetable.wire;

import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;

/**
 * The packed form of events and rows: field values in schema order, each as its {@link FieldType} says. Fields missing
 * at the end have their defaults, and extra ones at the end are ignored. A batch is records, each behind a varint length.
 */
public final class Packed {
    private Packed() {}

    public static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    public static long unzigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }

    /** Returns the position after the varint. */
    public static int putVarint(byte[] bytes, int at, long value) {
        for (; (value & ~0x7fL) != 0; value >>>= 7) bytes[at++] = (byte) (value | 0x80);
        bytes[at] = (byte) value;
        return at + 1;
    }

    /** The bytes behind their length, which is also a batch of that one record. */
    public static byte[] sized(byte[] bytes) {
        byte[] sized = new byte[Varint.varintSize(bytes.length) + bytes.length];
        System.arraycopy(bytes, 0, sized, putVarint(sized, 0, bytes.length), bytes.length);
        return sized;
    }

    public static byte[] concat(byte[]... parts) {
        var whole = new ByteArrayOutputStream();
        for (byte[] part : parts) whole.writeBytes(part);
        return whole.toByteArray();
    }

    /** The position after {@code count} records of a batch whose records are known not to be too large. */
    public static int skipRecords(byte[] batch, int from, long count) {
        return skipRecords(batch, from, count, Integer.MAX_VALUE);
    }

    /**
     * The position after {@code count} records of a batch.
     *
     * @throws MalformedException if they are not all there, or one is over {@code mostBytes}
     */
    public static int skipRecords(byte[] batch, int from, long count, int mostBytes) {
        PackedReader in = new PackedReader(batch, from, batch.length);
        for (long i = 0; i < count; i++) {
            int length = in.length();
            if (length > mostBytes) throw new MalformedException("event " + i + " is over " + mostBytes + " bytes");
            in.skip(length);
        }
        return in.position();
    }
}
