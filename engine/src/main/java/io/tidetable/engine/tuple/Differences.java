package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The turns of the loops that write and read a record's differences from a {@link Model}. Their arguments are the record's slots and the
 * model's memory. No number is a varint, since each field's place would then wait for the decoding of the field before.
 *
 * <pre>
 * a number:  its excess over the model's least, in the model's number of bytes
 * a run:     twice the length of the rest, plus 1 if the model's start comes before it: varint | the rest
 *
 * the model's memory:  {@link #MISFITS}: 8 | {@link #NEXT_JOINED}: 8 | for each field, one of these:
 * a number:  width: 8 | least: 8 | a mask of that width: 8 | unused: 16
 * a run:     length of the start: 8 | the start: 32
 * </pre>
 */
final class Differences {
    /** A word that is set if a number is out of range. */
    static final int MISFITS = 0;

    /** A word that says where the next run is joined to its start. */
    static final int NEXT_JOINED = 8;

    static final int MAX_START_BYTES = 32;

    private static final int FIELDS = 16;
    private static final int LEAST = 8;
    private static final int MASK = 16;
    private static final int START = 8;

    /** A longer run keeps its start, and is read where it lies. */
    private static final int MAX_JOINED_BYTES = 96;

    private Differences() {}

    static long placeOf(int field) {
        return FIELDS + (long) field * (START + MAX_START_BYTES);
    }

    static void setRange(long place, long least, int width) {
        Memory.putLong(place, Objects.checkIndex(width, Long.BYTES + 1));
        Memory.putLong(place + LEAST, least);
        Memory.putLong(place + MASK, width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1);
    }

    static void setStart(long place, long start, int length) {
        Memory.putLong(place, Objects.checkIndex(length, MAX_START_BYTES + 1));
        Memory.copy(start, place + START, length);
    }

    static FieldLoop writing(Shape shape) {
        return loop(shape, "putNumber", "putRun");
    }

    static FieldLoop reading(Shape shape) {
        return loop(shape, "getNumber", "getRun");
    }

    private static FieldLoop loop(Shape shape, String number, String run) {
        return FieldLoop.of(
                MethodHandles.lookup(),
                IntStream.range(0, shape.width())
                        .mapToObj(field -> shape.isRun(field)
                                ? new FieldLoop.Turn(
                                        run, shape.slot(field), placeOf(field), Shape.mostRunBytes(shape.field(field)))
                                : new FieldLoop.Turn(number, shape.slot(field), placeOf(field)))
                        .toList());
    }

    static int mostJoinedBytes(Shape shape) {
        return IntStream.range(0, shape.width())
                .map(field -> Math.min(MAX_JOINED_BYTES, Shape.mostRunBytes(shape.field(field))))
                .sum();
    }

    static long putNumber(long to, long record, long model, long slot, long place) {
        long excess = Memory.getLong(record + slot) - Memory.getLong(model + place + LEAST);
        if ((excess & ~Memory.getLong(model + place + MASK)) != 0) Memory.putLong(model + MISFITS, 1);
        Memory.putLong(to, excess);
        return to + Memory.getLong(model + place);
    }

    static long getNumber(long at, long record, long model, long slot, long place) {
        long excess = Memory.getLong(at) & Memory.getLong(model + place + MASK);
        Memory.putLong(record + slot, Memory.getLong(model + place + LEAST) + excess);
        return at + Memory.getLong(model + place);
    }

    static long putRun(long to, long record, long model, long slot, long place, long mostBytes) {
        int length = Encoding.length(record + slot, mostBytes);
        long run = Memory.getLong(record + slot + Slots.ADDRESS);
        int start = Memory.getInt(model + place);
        boolean shares =
                start > 0 && length >= start && length <= MAX_JOINED_BYTES && Memory.equal(run, model + place + START, start);
        int left = shares ? start : 0;
        long at = Varints.putSmall(to, 2L * (length - left) + (shares ? 1 : 0));
        Memory.append(run + left, at, length - left);
        return at + length - left;
    }

    static long getRun(long at, long record, long model, long slot, long place, long unused) {
        long header = Memory.getByte(at);
        long from = at + 1;
        if (header < 0) {
            header = Varints.get(at);
            from = Varints.after(at);
        }
        long rest = header >>> 1;
        if ((header & 1) == 0) {
            Memory.putLong(record + slot, rest);
            Memory.putLong(record + slot + Slots.ADDRESS, from);
        } else {
            join(from, (int) rest, record + slot, model, place);
        }
        return from + rest;
    }

    private static void join(long from, int rest, long slot, long model, long place) {
        int start = Memory.getInt(model + place);
        long to = Memory.getLong(model + NEXT_JOINED);
        Memory.append(model + place + START, to, start);
        Memory.append(from, to + start, rest);
        Memory.putLong(model + NEXT_JOINED, to + start + rest);
        Memory.putLong(slot, start + rest);
        Memory.putLong(slot + Slots.ADDRESS, to);
    }
}
