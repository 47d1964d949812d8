package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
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
        FieldType[] types = into.shape.types;
        PackedReader in = new PackedReader(bytes, from, end);
        for (int i = 0; i < types.length; i++) {
            if (!in.hasMore()) {
                Arrays.fill(values, base + i, base + types.length, 0);
                return ~end;
            }
            FieldType type = types[i];
            if (type == FieldType.DOUBLE) {
                values[base + i] = Bytes.getLong(bytes, in.skip(Double.BYTES));
                continue;
            }
            long value = in.varint();
            if (type == FieldType.INTEGER) {
                value = Packed.unzigzag(value);
            } else if (Shape.isRun(type)) {
                int length = Math.clamp(value, -1, Integer.MAX_VALUE / Float.BYTES)
                        * (type == FieldType.FLOATS ? Float.BYTES : 1);
                value = Slots.run(in.skip(length), length);
            }
            values[base + i] = value;
        }
        return in.position();
    }

    public static void encode(Slots record, Bytes out) {
        if (record.packedEnd > 0) out.add(record.borrowed, record.packedFrom, record.packedEnd - record.packedFrom);
        else encodeFields(record, out);
    }

    private static void encodeFields(Slots record, Bytes out) {
        FieldType[] types = record.shape.types;
        for (int i = 0; i < types.length; i++) {
            FieldType type = types[i];
            long value = record.number(i);
            if (type == FieldType.DOUBLE) {
                out.addLong(value);
            } else if (Shape.isRun(type)) {
                int length = record.length(i);
                out.addVarint(type == FieldType.FLOATS ? length / Float.BYTES : length);
                out.add(record.array(i), record.offset(i), length);
            } else {
                out.addVarint(type == FieldType.INTEGER ? Packed.zigzag(value) : value);
            }
        }
    }

    /** @throws MalformedException naming the first field of an event that breaks its declaration */
    public static void check(Slots event) {
        Catalog.Field[] fields = event.shape.fields;
        for (int i = 0; i < fields.length; i++) {
            Catalog.Field field = fields[i];
            long value = event.number(i);
            int length = (int) value;
            boolean valid = switch (field.type()) {
                case INTEGER -> value >= field.least();
                case DOUBLE -> true;
                case BOOLEAN -> (value & ~1) == 0;
                case CHOICE -> value >= 0 && value < field.choices().size();
                case STRING, BYTES -> length <= field.size() && (length > 0 || !field.required());
                case FLOATS -> length == 0 || length == field.size() * Float.BYTES;
            };
            if (!valid) throw new MalformedException("field '" + field.name() + "' " + rule(field, value));
        }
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
