package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.FieldLoop;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import java.lang.invoke.MethodHandles;
import java.util.stream.IntStream;

/** Gives rows of one layout the fields of one shape's records, from a given field on. The record may have fewer. */
public final class RowFilling {
    public final RowLayout layout;

    /** Its cursor is a sum, and its first argument the record's slots. */
    private final FieldLoop measuring;

    /** Its cursor is the next byte of the tail, and its arguments are the record's slots and the row's fields. */
    private final FieldLoop filling;

    private final int givenBytes;

    public RowFilling(RowLayout layout, Shape shape, int first) {
        this.layout = layout;
        int given = shape.width() - first;
        givenBytes = layout.offset(given);
        measuring = FieldLoop.of(
                MethodHandles.lookup(),
                IntStream.range(0, given)
                        .filter(layout::isInTail)
                        .mapToObj(i -> new FieldLoop.Turn("measure", shape.slot(first + i)))
                        .toList());
        filling = FieldLoop.of(
                MethodHandles.lookup(),
                IntStream.range(0, given)
                        .mapToObj(i -> turn(layout.shape.field(i), shape.slot(first + i), layout.offset(i)))
                        .toList());
    }

    public int tailBytes(Slots record) {
        return (int) measuring.run(0, record.slots(), 0);
    }

    public void fill(Slots record, long fields) {
        filling.run(fields + layout.fixedBytes, record.slots(), fields);
        if (givenBytes < layout.fixedBytes) Memory.zero(fields + givenBytes, layout.fixedBytes - givenBytes);
    }

    private static FieldLoop.Turn turn(Catalog.Field field, int slot, int offset) {
        return switch (field.type()) {
            case INTEGER, DOUBLE -> new FieldLoop.Turn("word", slot, offset);
            case BOOLEAN -> new FieldLoop.Turn("flag", slot, offset);
            case CHOICE -> new FieldLoop.Turn("choice", slot, offset);
            case STRING, BYTES -> new FieldLoop.Turn("bytes", slot, offset);
            case FLOATS -> new FieldLoop.Turn("floats", slot, offset, (long) field.size() * Float.BYTES);
        };
    }

    static long measure(long sum, long slots, long unused, long slot) {
        return sum + Memory.getInt(slots + slot);
    }

    static long word(long tail, long slots, long fields, long slot, long offset) {
        Memory.putLong(fields + offset, Memory.getLong(slots + slot));
        return tail;
    }

    static long flag(long tail, long slots, long fields, long slot, long offset) {
        Memory.putByte(fields + offset, Memory.getByte(slots + slot));
        return tail;
    }

    static long choice(long tail, long slots, long fields, long slot, long offset) {
        Memory.putInt(fields + offset, Memory.getInt(slots + slot));
        return tail;
    }

    static long bytes(long tail, long slots, long fields, long slot, long offset) {
        int length = Memory.getInt(slots + slot);
        Memory.putInt(fields + offset, length);
        Memory.copy(Memory.getLong(slots + slot + Slots.ADDRESS), tail, length);
        return tail + length;
    }

    static long floats(long tail, long slots, long fields, long slot, long offset, long bytes) {
        if (Memory.getInt(slots + slot) < bytes) Memory.zero(fields + offset, (int) bytes);
        else Memory.copy(Memory.getLong(slots + slot + Slots.ADDRESS), fields + offset, (int) bytes);
        return tail;
    }
}
