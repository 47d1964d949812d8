package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.util.Arrays;

/** Turns {@link Packed} records into {@link Slots} and back. */
public final class Records {
    private Records() {}

    /**
     * Decodes into the values that the slots point at, up to the last field or to {@code end}. Runs stay where they lie.
     *
     * @return the position after the last field, or its complement ({@code ~}) if fields were missing at the end
     * @throws MalformedException if a value is cut short
     */
    public static int decode(Slots into, int from, int end) {
        byte[] bytes = into.borrowed;
        long[] values = into.values;
        int base = into.base;
        int[] packings = into.shape.packings;
        int at = from;
        for (int i = 0; i < packings.length; i++) {
            if (at == end) {
                Arrays.fill(values, base + i, base + packings.length, 0);
                return ~end;
            }
            int packing = packings[i];
            long word = at + Long.BYTES <= bytes.length ? Bytes.getLong(bytes, at) : ~0L;
            long stops = ~word & ~Bytes.VARINT_DIGITS;
            long value;
            if (packing == Shape.WORD) {
                value = word;
                at += Long.BYTES;
            } else if (stops != 0) {
                // The whole varint at once: a loop's end would be mispredicted.
                value = Long.compress(word & (stops ^ (stops - 1)), Bytes.VARINT_DIGITS);
                at += Long.numberOfTrailingZeros(stops) / Byte.SIZE + 1;
            } else {
                PackedReader in = new PackedReader(bytes, at, end);
                value = in.varint();
                at = in.position();
            }
            if (packing == Shape.SIGNED) {
                value = Packed.unzigzag(value);
            } else if (packing > Shape.WORD) {
                if (value >>> 24 != 0) throw cutShort();
                int length = (int) value * packing;
                value = Slots.run(at, length);
                at += length;
            }
            if (at > end) throw cutShort();
            values[base + i] = value;
        }
        return at;
    }

    public static void encode(Slots record, Bytes out) {
        if (record.packedEnd > 0) out.add(record.borrowed, record.packedFrom, record.packedEnd - record.packedFrom);
        else encodeFields(record, out);
    }

    private static void encodeFields(Slots record, Bytes out) {
        int[] packings = record.shape.packings;
        for (int i = 0; i < packings.length; i++) {
            int packing = packings[i];
            long value = record.number(i);
            if (packing == Shape.WORD) {
                out.addLong(value);
            } else if (packing < Shape.WORD) {
                out.addVarint(packing == Shape.SIGNED ? Packed.zigzag(value) : value);
            } else {
                int length = record.length(i);
                out.addVarint(packing == 1 ? length : length / Float.BYTES);
                out.add(record.array(i), record.offset(i), length);
            }
        }
    }

    /** @throws MalformedException naming the first field of an event that breaks its declaration */
    public static void check(Slots event) {
        Shape shape = event.shape;
        long[] bounds = shape.bounds;
        for (int i = 0; i < shape.packings.length; i++) {
            long value = event.number(i) & bounds[3 * i];
            if (value >= bounds[3 * i + 1] && value <= bounds[3 * i + 2]) continue;
            if (value == 0 && shape.packings[i] == Float.BYTES) continue; // Short for all zeros.
            throw new MalformedException("field '" + shape.fields[i].name() + "' " + rule(shape.fields[i], value));
        }
    }

    private static MalformedException cutShort() {
        return new MalformedException("a value is cut short");
    }

    private static String rule(Catalog.Field field, long value) {
        int length = (int) value;
        return switch (field.type()) {
            case INTEGER, DOUBLE -> "is at least " + field.least() + ", not " + value;
            case BOOLEAN -> "is true or false";
            case CHOICE -> "is one of " + field.choices();
            case STRING, BYTES ->
                length == 0 ? "must not be empty" : "holds at most " + field.size() + " bytes, not " + length;
            case FLOATS -> "holds " + field.size() + " floats, not " + length / Float.BYTES;
        };
    }
}
