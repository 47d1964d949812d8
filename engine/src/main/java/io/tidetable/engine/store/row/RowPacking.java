package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.tuple.FieldLoop;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Projection;
import java.lang.invoke.MethodHandles;
import java.util.stream.IntStream;

/**
 * The turns of the loop that writes a row in {@link Packed} form. Its cursor is where to write. Its arguments are the
 * row's fields, and a word that holds the address of the next bytes in the tail.
 */
final class RowPacking {
    private RowPacking() {}

    /** For a row with that many fields. */
    static FieldLoop of(RowLayout layout, int fields) {
        return FieldLoop.of(
                MethodHandles.lookup(),
                IntStream.range(0, fields)
                        .mapToObj(i -> turn(layout.shape.field(i), layout.offset(i)))
                        .toList());
    }

    /** Callers choose fields at will, so this loop is not unrolled for each choice. */
    static Buffer chosen(RowLayout layout, long row, Projection chosen, Buffer out) {
        int form = Version.form(row);
        long fields = row + Version.fieldsOffset(form);
        out.truncate(0);
        for (int i = chosen.next(0); i < Version.fieldCount(form); i = chosen.next(i + 1)) {
            int offset = layout.offset(i);
            int width = layout.offset(i + 1) - offset;
            long to = out.reserve(width + Varints.MAX_BYTES);
            switch (layout.shape.type(i)) {
                case INTEGER -> out.endAt(integer(to, fields, 0, offset));
                case DOUBLE -> out.endAt(word(to, fields, 0, offset));
                case BOOLEAN -> out.endAt(flag(to, fields, 0, offset));
                case CHOICE -> out.endAt(choice(to, fields, 0, offset));
                case FLOATS -> out.endAt(floats(to, fields, 0, offset, width / Float.BYTES));
                case STRING, BYTES -> {
                    long tail = fields + layout.offset(Version.fieldCount(form));
                    out.addSized(tail + layout.tailBytesBefore(fields, offset), Memory.getInt(fields + offset));
                }
            }
        }
        return out;
    }

    private static FieldLoop.Turn turn(Catalog.Field field, int offset) {
        return switch (field.type()) {
            case INTEGER -> new FieldLoop.Turn("integer", offset);
            case DOUBLE -> new FieldLoop.Turn("word", offset);
            case BOOLEAN -> new FieldLoop.Turn("flag", offset);
            case CHOICE -> new FieldLoop.Turn("choice", offset);
            case STRING, BYTES -> new FieldLoop.Turn("bytes", offset);
            case FLOATS -> new FieldLoop.Turn("floats", offset, field.size());
        };
    }

    static long integer(long to, long fields, long unused, long offset) {
        return Varints.put(to, Packed.zigzag(Memory.getLong(fields + offset)));
    }

    static long word(long to, long fields, long unused, long offset) {
        Memory.putLong(to, Memory.getLong(fields + offset));
        return to + Long.BYTES;
    }

    static long flag(long to, long fields, long unused, long offset) {
        return Varints.putSmall(to, Memory.getByte(fields + offset));
    }

    static long choice(long to, long fields, long unused, long offset) {
        return Varints.putSmall(to, Memory.getInt(fields + offset));
    }

    static long bytes(long to, long fields, long tailAt, long offset) {
        int length = Memory.getInt(fields + offset);
        long tail = Memory.getLong(tailAt);
        Memory.putLong(tailAt, tail + length);
        long at = Varints.putSmall(to, length);
        Memory.spill(tail, at, length);
        return at + length;
    }

    static long floats(long to, long fields, long unused, long offset, long count) {
        int length = (int) count * Float.BYTES;
        if (Memory.isZero(fields + offset, length)) return Varints.putSmall(to, 0);
        long at = Varints.putSmall(to, count);
        Memory.spill(fields + offset, at, length);
        return at + length;
    }
}
