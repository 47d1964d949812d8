package io.tidetable.engine.store;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Reads and alters an open row's fields of any type, for trials of a fold that are rolled back. */
public final class RowValues {
    private RowValues() {}

    /** The bytes of each field, by position. */
    public static List<byte[]> of(RowEditor row) {
        return IntStream.range(0, row.layout.count)
                .mapToObj(position -> at(row, position))
                .toList();
    }

    public static String nameAt(RowEditor row, int position) {
        return row.layout.shape.field(position).name();
    }

    public static byte[] at(RowEditor row, int position) {
        if (row.layout.isInTail(position)) return row.bytesAt(position);
        int offset = row.layout.offset(position);
        int width = RowLayout.width(row.layout.shape.field(position));
        return offset < row.fixedBytes ? Memory.read(row.fields + offset, width) : new byte[width];
    }

    /** Gives the field some other value. Of a vector it alters only the elements that differ from those bytes. */
    public static void alter(RowEditor row, int position, byte[] differing) {
        byte[] old = at(row, position);
        Catalog.Field field = row.layout.shape.field(position);
        ByteBuffer value = ByteBuffer.wrap(old).order(ByteOrder.nativeOrder());
        switch (field.type()) {
            case INTEGER -> value.putLong(0, value.getLong(0) ^ 1);
            case DOUBLE -> value.putDouble(0, 2 * Math.abs(value.getDouble(0)) + 1);
            case BOOLEAN -> old[0] ^= 1;
            case CHOICE ->
                value.putInt(0, (value.getInt(0) + 1) % field.choices().size());
            case FLOATS ->
                changedElements(old.clone(), differing)
                        .forEach(at -> value.putFloat(at, 2 * Math.abs(value.getFloat(at)) + 1));
            case STRING, BYTES -> {
                byte[] longer = Arrays.copyOf(old, old.length + 1);
                longer[old.length] = '~';
                row.setBytesAt(position, longer);
                return;
            }
        }
        long to = row.writable(row.layout.offset(position), old.length);
        for (int i = 0; i < old.length; i++) Memory.putByte(to + i, old[i]);
    }

    /** Whether the field has that result again. For a vector, one of the elements in which the result differs from the old value is enough. */
    public static boolean repeatsAChange(RowEditor row, int position, byte[] old, byte[] result) {
        byte[] now = at(row, position);
        return row.layout.shape.field(position).type() == FieldType.FLOATS
                ? changedElements(old, result).anyMatch(at -> sameElement(now, result, at))
                : Arrays.equals(now, result);
    }

    /** Their offsets in bytes. */
    private static IntStream changedElements(byte[] old, byte[] result) {
        return IntStream.iterate(0, at -> at < old.length, at -> at + Float.BYTES)
                .filter(at -> !sameElement(old, result, at));
    }

    private static boolean sameElement(byte[] one, byte[] other, int at) {
        return Arrays.equals(one, at, at + Float.BYTES, other, at, at + Float.BYTES);
    }
}
