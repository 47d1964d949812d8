package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Packed;
import io.tidetable.wire.codec.MalformedException;
import java.lang.invoke.MethodHandles;

/**
 * The turns of the loop that reads a {@link Packed} record into slots. Runs stay where they lie. The cursor goes one
 * past the record's end if fields are missing there.
 */
final class Decoding {
    private Decoding() {}

    static FieldLoop of(Shape shape) {
        return FieldLoop.of(MethodHandles.lookup(), shape.turns((field, slot) -> switch (field.type()) {
            case INTEGER -> new FieldLoop.Turn("integer", slot);
            case BOOLEAN, CHOICE -> new FieldLoop.Turn("small", slot);
            case DOUBLE -> new FieldLoop.Turn("word", slot);
            case STRING, BYTES, FLOATS -> new FieldLoop.Turn("run", slot, Shape.unitBytes(field));
        }));
    }

    static long integer(long at, long end, long slots, long slot) {
        if (at >= end) return missing(end, slots + slot);
        Memory.putLong(slots + slot, Packed.unzigzag(Varints.get(at)));
        return within(Varints.after(at), end);
    }

    static long small(long at, long end, long slots, long slot) {
        if (at >= end) return missing(end, slots + slot);
        Memory.putLong(slots + slot, Varints.getSmall(at));
        return within(Varints.afterSmall(at), end);
    }

    static long word(long at, long end, long slots, long slot) {
        if (at >= end) return missing(end, slots + slot);
        Memory.putLong(slots + slot, Memory.getLong(at));
        return within(at + Long.BYTES, end);
    }

    static long run(long at, long end, long slots, long slot, long unitBytes) {
        if (at >= end) return missing(end, slots + slot);
        long units = Varints.getSmall(at);
        if (units >>> 24 != 0) throw cutShort();
        long from = Varints.afterSmall(at);
        Memory.putLong(slots + slot, units * unitBytes);
        Memory.putLong(slots + slot + Slots.ADDRESS, from);
        return within(from + units * unitBytes, end);
    }

    private static long missing(long end, long slot) {
        Memory.putLong(slot, 0);
        return end + 1;
    }

    private static long within(long at, long end) {
        if (at > end) throw cutShort();
        return at;
    }

    private static MalformedException cutShort() {
        return new MalformedException("a value is cut short");
    }
}
