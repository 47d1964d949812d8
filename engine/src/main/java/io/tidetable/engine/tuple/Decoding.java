package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.codec.MalformedException;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The turns of the loop that reads a {@link Packed} record into slots. Runs stay where they lie. The cursor goes one
 * past the record's end if fields are missing there.
 */
final class Decoding {
    private Decoding() {}

    static FieldLoop of(Shape shape) {
        return FieldLoop.of(
                MethodHandles.lookup(),
                Stream.concat(reading(shape).stream(), moving(shape).stream()).toList());
    }

    /** Also holds an event to its declaration. If a field breaks that, the loop ends with the complement of the first such slot. */
    static FieldLoop checked(Shape shape) {
        List<FieldLoop.Turn> checks = checking(shape);
        List<FieldLoop.Turn> turns = new ArrayList<>(reading(shape));
        // The event's own bytes may be passed on, so a former name's value must fit even if it does not count.
        for (Rename pair : shape.renamed) turns.add(checks.get(pair.dropped()));
        turns.addAll(moving(shape));
        turns.addAll(checks);
        return FieldLoop.of(MethodHandles.lookup(), turns);
    }

    private static List<FieldLoop.Turn> moving(Shape shape) {
        return shape.renamed.stream()
                .map(pair -> new FieldLoop.Turn(
                        "move",
                        shape.slot(pair.dropped()),
                        shape.slot(pair.successor()),
                        Shape.slotBytes(shape.field(pair.successor()))))
                .toList();
    }

    private static List<FieldLoop.Turn> reading(Shape shape) {
        return shape.turns((field, slot) -> switch (field.type()) {
            case INTEGER -> new FieldLoop.Turn("integer", slot);
            case BOOLEAN, CHOICE -> new FieldLoop.Turn("small", slot);
            case DOUBLE -> new FieldLoop.Turn("word", slot);
            case STRING, BYTES, FLOATS -> new FieldLoop.Turn("run", slot, Shape.unitBytes(field));
        });
    }

    private static List<FieldLoop.Turn> checking(Shape shape) {
        return shape.turns((field, slot) -> switch (field.type()) {
            case INTEGER -> new FieldLoop.Turn("between", slot, field.least(), Long.MAX_VALUE);
            case DOUBLE -> new FieldLoop.Turn("between", slot, Long.MIN_VALUE, Long.MAX_VALUE);
            case BOOLEAN -> new FieldLoop.Turn("between", slot, 0, 1);
            case CHOICE ->
                new FieldLoop.Turn("between", slot, 0, field.choices().size() - 1);
            case STRING, BYTES -> new FieldLoop.Turn("between", slot, field.required() ? 1 : 0, field.size());
            case FLOATS -> new FieldLoop.Turn("noneOrAll", slot, Shape.mostRunBytes(field));
        });
    }

    static long integer(long at, long end, long slots, long slot) {
        if (at >= end) return missing(end, slots + slot);
        long word = Memory.getLong(at);
        boolean usual = Varints.endsIn(word);
        Memory.putLong(slots + slot, Packed.unzigzag(usual ? Varints.valueIn(word) : Varints.get(at)));
        return within(usual ? at + Varints.bytesIn(word) : Varints.after(at), end);
    }

    static long small(long at, long end, long slots, long slot) {
        if (at >= end) return missing(end, slots + slot);
        long first = Memory.getByte(at);
        Memory.putLong(slots + slot, first >= 0 ? first : Varints.get(at));
        return first >= 0 ? at + 1 : within(Varints.after(at), end);
    }

    static long word(long at, long end, long slots, long slot) {
        if (at >= end) return missing(end, slots + slot);
        Memory.putLong(slots + slot, Memory.getLong(at));
        return within(at + Long.BYTES, end);
    }

    static long run(long at, long end, long slots, long slot, long unitBytes) {
        if (at >= end) return missing(end, slots + slot);
        long units = Memory.getByte(at);
        long from = at + 1;
        if (units < 0) {
            units = Varints.get(at);
            if (units >>> 24 != 0) throw cutShort();
            from = Varints.after(at);
        }
        Memory.putLong(slots + slot, units * unitBytes);
        Memory.putLong(slots + slot + Slots.ADDRESS, from);
        return within(from + units * unitBytes, end);
    }

    /**
     * Gives a field that has its default the value of its former name. The former slot is emptied, so that the value cannot come
     * back once a stage has changed the field and packed the record again.
     */
    static long move(long at, long end, long slots, long former, long slot, long slotBytes) {
        if (at < 0) return at;
        if (Memory.getLong(slots + slot) == 0)
            for (long word = 0; word < slotBytes; word += Long.BYTES)
                Memory.putLong(slots + slot + word, Memory.getLong(slots + former + word));
        Memory.putLong(slots + former, 0);
        return at;
    }

    static long between(long at, long end, long slots, long slot, long least, long most) {
        long value = Memory.getLong(slots + slot);
        return (value < least || value > most) && at >= 0 ? ~slot : at;
    }

    /** No floats are short for all zeros. */
    static long noneOrAll(long at, long end, long slots, long slot, long bytes) {
        long length = Memory.getLong(slots + slot);
        return length != bytes && length != 0 && at >= 0 ? ~slot : at;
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
