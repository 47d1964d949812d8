package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.BatchKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * How a row goes into a backup and back with the time at which it expires. That is one more field, before the row's own.
 * A row that is loaded in this form is no change of its table, unless its deadline is written {@link #asChange}.
 *
 * <pre>
 * an entry of {@link BatchKind#DATED_ROWS}:  key | deadline | the row's fields
 * </pre>
 */
public final class Deadlines {
    /** Batch time in milliseconds since 1970, or {@link #NEVER}, or {@link #RENEWED}. No job can give a field this name. */
    public static final Catalog.Field FIELD =
            new Catalog.Field(":deadline", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);

    public static final long NEVER = 0;

    /** The row gets its table's whole lifetime, as after any other write. */
    public static final long RENEWED = -1;

    private static final long CHANGE_BASE = -3;
    private static final int MAX_FIELD_BYTES = 10;

    private Deadlines() {}

    /** The field's value for a row with that deadline which is a change of its table. It lies below {@link #RENEWED}. */
    public static long asChange(long deadline) {
        return CHANGE_BASE - deadline;
    }

    public static boolean isChange(long value) {
        return value < RENEWED;
    }

    /** The deadline that a value of the field stands for. */
    public static long of(long value) {
        return isChange(value) ? CHANGE_BASE - value : value;
    }

    /** These fields, with {@link #FIELD} at that position. */
    public static List<Catalog.Field> insert(List<Catalog.Field> fields, int position) {
        List<Catalog.Field> all = new ArrayList<>(fields);
        all.add(position, FIELD);
        return all;
    }

    /** An import event in this form, with the deadline {@link #RENEWED}. */
    public static byte[] renewed(byte[] event, int from, int length) {
        PackedReader in = new PackedReader(event, from, from + length);
        in.skip(in.length());
        return renewed(event, from, in.position(), in.position(), from + length);
    }

    /** The same, of the key and the fields that lie between those positions. */
    public static byte[] renewed(byte[] bytes, int keyFrom, int keyTo, int fieldsFrom, int fieldsTo) {
        return dated(bytes, keyFrom, keyTo, RENEWED, fieldsFrom, fieldsTo);
    }

    /** The same, with that value in the field. */
    public static byte[] dated(byte[] bytes, int keyFrom, int keyTo, long value, int fieldsFrom, int fieldsTo) {
        byte[] field = new byte[MAX_FIELD_BYTES];
        int length = Packed.putVarint(field, 0, Packed.zigzag(value));
        return ByteBuffer.allocate(keyTo - keyFrom + length + fieldsTo - fieldsFrom)
                .put(bytes, keyFrom, keyTo - keyFrom)
                .put(field, 0, length)
                .put(bytes, fieldsFrom, fieldsTo - fieldsFrom)
                .array();
    }
}
