package io.tidetable.engine.table;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Where a table's fields lie in a {@link Version}: a fixed part in catalog order, then a tail with the bytes of strings
 * and bytes fields, whose lengths are in the fixed part. Fields are only appended, so an older row is a prefix.
 */
final class RowLayout {
    /** Room kept for each short string, so that setting one seldom moves a row to another size class. */
    private static final int SHORT_VALUE_BYTES = 16;

    final Shape shape;
    final int count;
    final int fixedBytes;
    final int leastTailBytes;

    private final int[] offsets;
    private final int[] lengthOffsets;

    RowLayout(Catalog.Table table) {
        shape = new Shape(table.name(), table.fields());
        count = shape.width();
        offsets = new int[count + 1];
        for (int i = 0; i < count; i++) offsets[i + 1] = offsets[i] + width(shape.field(i));
        fixedBytes = offsets[count];
        int[] inTail = IntStream.range(0, count).filter(this::isInTail).toArray();
        lengthOffsets = Arrays.stream(inTail).map(this::offset).toArray();
        leastTailBytes = Arrays.stream(inTail)
                .map(i -> Math.min(shape.field(i).size(), SHORT_VALUE_BYTES))
                .sum();
    }

    /** Also the size of the fixed part of a row with that many fields. */
    int offset(int position) {
        return offsets[position];
    }

    boolean isInTail(int position) {
        return shape.type(position) == FieldType.STRING || shape.type(position) == FieldType.BYTES;
    }

    /** The tail bytes of all fields that lie before that offset. */
    int tailBytesBefore(long fields, int offset) {
        int bytes = 0;
        for (int at : lengthOffsets) if (at < offset) bytes += Memory.getInt(fields + at);
        return bytes;
    }

    /** Adds the row's {@link Packed} form. Defaults at the end are left out, so it does not show the row's layout. */
    void pack(long row, Bytes out) {
        int form = Version.form(row);
        long fields = row + Version.fieldsOffset(form);
        long tail = fields + offsets[Version.fieldCount(form)];
        int end = out.size();
        for (int i = 0; i < Version.fieldCount(form); i++) {
            long at = fields + offsets[i];
            FieldType type = shape.type(i);
            if (type == FieldType.INTEGER) {
                // Most fields are integers, which are spared the switch and the branches below.
                long value = Memory.getLong(at);
                out.addVarint(Packed.zigzag(value));
                end = value == 0 ? end : out.size();
                continue;
            }
            long value = switch (type) {
                case INTEGER, DOUBLE -> Memory.getLong(at);
                case BOOLEAN -> Memory.getByte(at);
                case CHOICE, STRING, BYTES -> Memory.getInt(at);
                case FLOATS ->
                    Memory.isZero(at, offsets[i + 1] - offsets[i])
                            ? 0
                            : shape.field(i).size();
            };
            if (type == FieldType.DOUBLE) out.addLong(value);
            else out.addVarint(value);
            if (value == 0) continue;
            if (type == FieldType.FLOATS) {
                out.addMemory(at, (int) value * Float.BYTES);
            } else if (isInTail(i)) {
                out.addMemory(tail, (int) value);
                tail += value;
            }
            end = out.size();
        }
        out.truncate(end);
    }

    /** The tail bytes that a record's fields, from the given one on, take as a row. */
    int tailBytes(Slots record, int first) {
        int bytes = 0;
        for (int i = first; i < record.shape().width(); i++) if (isInTail(i - first)) bytes += record.length(i);
        return bytes;
    }

    /** Fills in all of a row's fields from a record's, which may be fewer. */
    void unpack(Slots record, int first, long fields) {
        int given = record.shape().width() - first;
        long tail = fields + fixedBytes;
        for (int i = 0; i < given; i++) {
            long at = fields + offsets[i];
            int from = first + i;
            long value = record.number(from);
            switch (shape.type(i)) {
                case INTEGER, DOUBLE -> Memory.putLong(at, value);
                case BOOLEAN -> Memory.putByte(at, (byte) value);
                case CHOICE -> Memory.putInt(at, (int) value);
                case STRING, BYTES -> {
                    Memory.putInt(at, record.length(from));
                    Memory.write(record.array(from), record.offset(from), tail, record.length(from));
                    tail += record.length(from);
                }
                case FLOATS -> {
                    if (record.length(from) == 0) Memory.zero(at, offsets[i + 1] - offsets[i]);
                    else Memory.write(record.array(from), record.offset(from), at, offsets[i + 1] - offsets[i]);
                }
            }
        }
        Memory.zero(fields + offsets[given], fixedBytes - offsets[given]);
    }

    private static int width(Catalog.Field field) {
        return switch (field.type()) {
            case INTEGER, DOUBLE -> Long.BYTES;
            case BOOLEAN -> 1;
            case CHOICE, STRING, BYTES -> Integer.BYTES;
            case FLOATS -> field.size() * Float.BYTES;
        };
    }
}
