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
 * a run:     four times its length, plus {@link #WHOLE}: varint | its bytes
 *    or, after the model's start:  four times the length of the rest, plus {@link #REST}: varint | the rest
 *    or, for a rest of up to a word:  the same, plus {@link #BITS}: byte | the bits that vary in each of its bytes
 *
 * the model's memory:  {@link #MISFITS}: 8 | {@link #NEXT_JOINED}: 8 | for each field, one of these:
 * a number:  width: 8 | least: 8 | a mask of that width: 8 | unused: 32
 * a run:     length of the start: 4 | how many bits of a byte vary: 4 | those bits, in each byte: 8 | the other bits: 8 | the start: 32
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
    private static final int VARYING_COUNT = 4;
    private static final int VARYING = 8;
    private static final int FIXED = 16;
    private static final int START = 24;

    // The forms of a run.
    private static final int WHOLE = 0, REST = 1, BITS = 2;
    private static final int FORM_BITS = 2;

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

    /** @param varying the address of a byte with the bits that vary, before one with the other bits */
    static void setStart(long place, long start, int length, long varying) {
        Memory.putInt(place, Objects.checkIndex(length, MAX_START_BYTES + 1));
        Memory.putInt(place + VARYING_COUNT, Long.bitCount(VaryingBits.repeated(varying)) / Long.BYTES);
        Memory.putLong(place + VARYING, VaryingBits.repeated(varying));
        Memory.putLong(place + FIXED, VaryingBits.repeated(varying + 1));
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
        long field = model + place;
        int start = Memory.getInt(field);
        int rest = length - start;
        // An empty run may have no address.
        if (length == 0 || rest < 0 || length > MAX_JOINED_BYTES || !Memory.equal(run, field + START, start))
            return putBytes(to, run, length, WHOLE);
        if (rest > Long.BYTES) return putBytes(to, run + start, rest, REST);
        long word = (Memory.getLong(run + start) ^ Memory.getLong(field + FIXED)) & Memory.firstBytes(rest);
        long varying = Memory.getLong(field + VARYING);
        if ((word & ~varying) != 0) return putBytes(to, run + start, rest, REST);
        Memory.putByte(to, (byte) (rest << FORM_BITS | BITS));
        Memory.putLong(to + 1, Long.compress(word, varying));
        return to + 1 + packedBytes(rest, field);
    }

    private static long putBytes(long to, long bytes, int length, int form) {
        long at = Varints.putSmall(to, (long) length << FORM_BITS | form);
        Memory.append(bytes, at, length);
        return at + length;
    }

    static long getRun(long at, long record, long model, long slot, long place, long unused) {
        long header = Memory.getByte(at);
        long field = model + place;
        if ((header & BITS) == 0) return getBytes(at, record + slot, model, field);
        int rest = (int) header >> FORM_BITS;
        long word = Long.expand(Memory.getLong(at + 1), Memory.getLong(field + VARYING));
        Memory.putLong(join(record + slot, model, field, rest), word | Memory.getLong(field + FIXED));
        return at + 1 + packedBytes(rest, field);
    }

    private static long getBytes(long at, long slot, long model, long field) {
        long header = Varints.getSmall(at);
        long from = Varints.afterSmall(at);
        int length = (int) (header >>> FORM_BITS);
        if ((header & REST) != 0) {
            Memory.append(from, join(slot, model, field, length), length);
        } else {
            Memory.putLong(slot, length);
            Memory.putLong(slot + Slots.ADDRESS, from);
        }
        return from + length;
    }

    private static long packedBytes(int rest, long field) {
        return ((long) rest * Memory.getInt(field + VARYING_COUNT) + Byte.SIZE - 1) >> 3;
    }

    /** Points a slot at a copy of the model's start, and returns where the rest goes. */
    private static long join(long slot, long model, long field, int rest) {
        int start = Memory.getInt(field);
        long to = Memory.getLong(model + NEXT_JOINED);
        Memory.append(field + START, to, start);
        Memory.putLong(model + NEXT_JOINED, to + start + rest);
        Memory.putLong(slot, start + rest);
        Memory.putLong(slot + Slots.ADDRESS, to);
        return to + start;
    }
}
