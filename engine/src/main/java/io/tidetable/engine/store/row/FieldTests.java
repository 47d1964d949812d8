package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Packed;

/** Judges a {@link Condition} on a row where it lies, for queries and conditional updates alike. */
public final class FieldTests {
    private FieldTests() {}

    /**
     * A field that the row lacks has its default.
     *
     * @param fields the address of the row's fields
     * @param fixedBytes the size of their fixed part, which is 0 for a missing row
     * @param value the address of the packed value
     */
    public static boolean holds(
            RowLayout layout, long fields, int fixedBytes, int field, Condition.Comparison comparison, long value) {
        int offset = layout.offset(field);
        boolean present = offset < fixedBytes;
        long at = fields + offset;
        return switch (layout.shape.type(field)) {
            case INTEGER ->
                comparison.accepts(Long.compare(present ? Memory.getLong(at) : 0, Packed.unzigzag(Varints.get(value))));
            case DOUBLE -> holds(present ? doubleAt(at) : 0, comparison, doubleAt(value));
            case BOOLEAN -> comparison.accepts((present ? Memory.getByte(at) : 0) - Memory.getByte(value));
            case CHOICE -> comparison.accepts(Long.compare(present ? Memory.getInt(at) : 0, Varints.get(value)));
            case STRING, BYTES -> {
                long bytes = present ? fields + fixedBytes + layout.tailBytesBefore(fields, offset) : 0;
                yield comparison.accepts(compare(
                        bytes, present ? Memory.getInt(at) : 0, Varints.after(value), (int) Varints.get(value)));
            }
            case FLOATS -> {
                boolean zeros = Varints.get(value) == 0;
                for (int i = 0; offset + i < layout.offset(field + 1); i += Float.BYTES)
                    if (!holds(
                            present ? floatAt(at + i) : 0, comparison, zeros ? 0 : floatAt(Varints.after(value) + i)))
                        yield false;
                yield true;
            }
        };
    }

    private static boolean holds(double field, Condition.Comparison comparison, double value) {
        if (Double.isNaN(field) || Double.isNaN(value))
            return Double.isNaN(field) && Double.isNaN(value) && comparison.accepts(0);
        return comparison.accepts(field == value ? 0 : Double.compare(field, value));
    }

    private static int compare(long a, int aLength, long b, int bLength) {
        for (int i = 0; i < Math.min(aLength, bLength); i++) {
            int order = Byte.compareUnsigned(Memory.getByte(a + i), Memory.getByte(b + i));
            if (order != 0) return order;
        }
        return aLength - bLength;
    }

    private static double doubleAt(long address) {
        return Double.longBitsToDouble(Memory.getLong(address));
    }

    private static float floatAt(long address) {
        return Float.intBitsToFloat(Memory.getInt(address));
    }
}
