package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.TopRows;

/** Gives each row of one table its {@linkplain TopRows.Entry#score score} in one order. */
public final class Scores {
    private static final byte[] NO_TEXT = {};

    public final RowLayout layout;
    public final TopRows.Order order;
    private final FieldType type;
    private final int offset;
    private final long flip;

    public Scores(RowLayout layout, TopRows.Order order) {
        this.layout = layout;
        this.order = order;
        type = layout.shape.type(order.field());
        offset = layout.offset(order.field());
        flip = order.descending() ? 0 : -1;
    }

    public long of(long row) {
        int form = Version.form(row);
        if (type == FieldType.INTEGER) return Version.integer(row, form, order.field(), offset) ^ flip;
        if (type == FieldType.DOUBLE) {
            long bits = Version.integer(row, form, order.field(), offset);
            if (Double.isNaN(Double.longBitsToDouble(bits))) return Long.MIN_VALUE;
            return (bits < 0 ? Long.MIN_VALUE - bits : bits) ^ flip;
        }
        return ofOther(row, form) ^ flip;
    }

    /** The value of a string or bytes field, and otherwise nothing. */
    public byte[] text(long row) {
        int form = Version.form(row);
        if (!layout.isInTail(order.field()) || order.field() >= Version.fieldCount(form)) return NO_TEXT;
        return Memory.read(tail(row, form), Memory.getInt(row + Version.fieldsOffset(form) + offset));
    }

    /** The same number for rows with the same value, unless the field is a double or a vector. See {@link Groups#idOf}. */
    long identity(long row) {
        if (!layout.isInTail(order.field())) return of(row) ^ flip;
        int form = Version.form(row);
        int length =
                order.field() < Version.fieldCount(form) ? Memory.getInt(row + Version.fieldsOffset(form) + offset) : 0;
        return length == 0 ? 0 : KeyHash.of(tail(row, form), length);
    }

    private long ofOther(long row, int form) {
        boolean present = order.field() < Version.fieldCount(form);
        long at = row + Version.fieldsOffset(form) + offset;
        if (type == FieldType.BOOLEAN) return present ? Memory.getByte(at) : 0;
        int word = present ? Memory.getInt(at) : 0;
        if (type == FieldType.CHOICE) return word;
        long bytes = present ? tail(row, form) : 0;
        long start = 0;
        for (int i = 0; i < Long.BYTES; i++)
            start = (start << Byte.SIZE) | (i < word ? Memory.getByte(bytes + i) & 0xff : 0);
        return start ^ Long.MIN_VALUE;
    }

    private long tail(long row, int form) {
        long fields = row + Version.fieldsOffset(form);
        return fields + layout.offset(Version.fieldCount(form)) + layout.tailBytesBefore(fields, offset);
    }
}
