package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.MalformedException;
import java.lang.invoke.MethodHandles;

/** The turns of the loop that holds an event to its declaration. Its cursor is the first slot at fault, or {@link #NONE}. */
final class Checking {
    static final long NONE = -1;

    private Checking() {}

    static FieldLoop of(Shape shape) {
        return FieldLoop.of(MethodHandles.lookup(), shape.turns((field, slot) -> switch (field.type()) {
            case INTEGER -> new FieldLoop.Turn("between", slot, field.least(), Long.MAX_VALUE);
            case DOUBLE -> new FieldLoop.Turn("between", slot, Long.MIN_VALUE, Long.MAX_VALUE);
            case BOOLEAN -> new FieldLoop.Turn("between", slot, 0, 1);
            case CHOICE ->
                new FieldLoop.Turn("between", slot, 0, field.choices().size() - 1);
            case STRING, BYTES -> new FieldLoop.Turn("between", slot, field.required() ? 1 : 0, field.size());
            case FLOATS -> new FieldLoop.Turn("noneOrAll", slot, Shape.mostRunBytes(field));
        }));
    }

    static long between(long fault, long slots, long unused, long slot, long least, long most) {
        long value = Memory.getLong(slots + slot);
        return (value < least || value > most) && fault == NONE ? slot : fault;
    }

    /** No floats are short for all zeros. */
    static long noneOrAll(long fault, long slots, long unused, long slot, long bytes) {
        long length = Memory.getLong(slots + slot);
        return length != bytes && length != 0 && fault == NONE ? slot : fault;
    }

    static MalformedException broken(Catalog.Field field, long value) {
        String rule = switch (field.type()) {
            case INTEGER, DOUBLE -> "is at least " + field.least() + ", not " + value;
            case BOOLEAN -> "is true or false";
            case CHOICE -> "is one of " + field.choices();
            case STRING, BYTES ->
                value == 0 ? "must not be empty" : "holds at most " + field.size() + " bytes, not " + value;
            case FLOATS -> "holds " + field.size() + " floats, not " + value / Float.BYTES;
        };
        return new MalformedException("field '" + field.name() + "' " + rule);
    }
}
