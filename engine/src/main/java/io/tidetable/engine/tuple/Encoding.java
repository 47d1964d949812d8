package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Packed;
import io.tidetable.wire.codec.MalformedException;
import java.lang.invoke.MethodHandles;

/** The turns of the loops that write slots out: in {@link Packed} form, or as other slots with their runs behind them. */
final class Encoding {
    private Encoding() {}

    /** Its cursor is where to write, and its first argument the slots. */
    static FieldLoop packing(Shape shape) {
        return FieldLoop.of(MethodHandles.lookup(), shape.turns((field, slot) -> switch (field.type()) {
            case INTEGER -> new FieldLoop.Turn("integer", slot);
            case BOOLEAN, CHOICE -> new FieldLoop.Turn("small", slot);
            case DOUBLE -> new FieldLoop.Turn("word", slot);
            case STRING, BYTES, FLOATS ->
                new FieldLoop.Turn("run", slot, Shape.unitBytes(field), Shape.mostRunBytes(field));
        }));
    }

    /** Its cursor is where to keep runs, and its arguments are the slots and their copy. */
    static FieldLoop copying(Shape shape) {
        return FieldLoop.of(
                MethodHandles.lookup(),
                shape.turns((field, slot) -> Shape.isRun(field.type())
                        ? new FieldLoop.Turn("copyRun", slot, Shape.mostRunBytes(field))
                        : new FieldLoop.Turn("copyNumber", slot)));
    }

    static long integer(long to, long slots, long unused, long slot) {
        return Varints.put(to, Packed.zigzag(Memory.getLong(slots + slot)));
    }

    static long small(long to, long slots, long unused, long slot) {
        return Varints.putSmall(to, Memory.getLong(slots + slot));
    }

    static long word(long to, long slots, long unused, long slot) {
        Memory.putLong(to, Memory.getLong(slots + slot));
        return to + Long.BYTES;
    }

    static long run(long to, long slots, long unused, long slot, long unitBytes, long mostBytes) {
        int length = length(slots + slot, mostBytes);
        long at = Varints.putSmall(to, length / unitBytes);
        Memory.append(Memory.getLong(slots + slot + Slots.ADDRESS), at, length);
        return at + length;
    }

    static long copyNumber(long runs, long from, long to, long slot) {
        Memory.putLong(to + slot, Memory.getLong(from + slot));
        return runs;
    }

    static long copyRun(long runs, long from, long to, long slot, long mostBytes) {
        int length = length(from + slot, mostBytes);
        Memory.append(Memory.getLong(from + slot + Slots.ADDRESS), runs, length);
        Memory.putLong(to + slot, length);
        Memory.putLong(to + slot + Slots.ADDRESS, runs);
        return runs + length;
    }

    /** The writer has made room for no more than the field's size. */
    static int length(long slot, long mostBytes) {
        int length = Memory.getInt(slot);
        if (length > mostBytes) throw new MalformedException("a value is longer than its field");
        return length;
    }
}
