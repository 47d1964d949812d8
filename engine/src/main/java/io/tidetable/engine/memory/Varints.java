package io.tidetable.engine.memory;

import io.tidetable.wire.MalformedException;

/** The varints of {@link Packed}, off the heap and a word at a time, since a loop's end would be mispredicted. */
public final class Varints {
    public static final int MOST_BYTES = 10;

    private static final long DIGITS = 0x7f7f7f7f7f7f7f7fL;

    private Varints() {}

    public static long get(long at) {
        long word = Memory.getLong(at);
        long stops = ~word & ~DIGITS;
        if (stops != 0) return Long.compress(word & (stops ^ (stops - 1)), DIGITS);
        long ninth = Memory.getByte(at + Long.BYTES);
        long tenth = ninth < 0 ? Memory.getByte(at + Long.BYTES + 1) : 0;
        return Long.compress(word, DIGITS) | (ninth & 0x7f) << 56 | tenth << 63;
    }

    /** @throws MalformedException if it has no end */
    public static long after(long at) {
        long stops = ~Memory.getLong(at) & ~DIGITS;
        if (stops != 0) return at + (Long.numberOfTrailingZeros(stops) >>> 3) + 1;
        if (Memory.getByte(at + Long.BYTES) >= 0) return at + Long.BYTES + 1;
        if (Memory.getByte(at + Long.BYTES + 1) >= 0) return at + MOST_BYTES;
        throw new MalformedException("a number is cut short or too long");
    }

    /** For one that nearly always takes one byte: the processor then guesses where the next value lies. */
    public static long getSmall(long at) {
        byte first = Memory.getByte(at);
        return first >= 0 ? first : get(at);
    }

    public static long afterSmall(long at) {
        return Memory.getByte(at) >= 0 ? at + 1 : after(at);
    }

    /** Returns the address after it, and may spoil the seven bytes there. */
    public static long put(long at, long value) {
        if (value >>> 56 != 0) {
            Memory.putLong(at, Long.expand(value, DIGITS) | ~DIGITS);
            return putLast(at + Long.BYTES, value >>> 56);
        }
        int more = ((63 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8; // Divides by 7.
        Memory.putLong(at, Long.expand(value, DIGITS) | (~DIGITS & ((1L << (more << 3)) - 1)));
        return at + more + 1;
    }

    public static long putSmall(long at, long value) {
        if (value >>> 7 != 0) return put(at, value);
        Memory.putByte(at, (byte) value);
        return at + 1;
    }

    /** The top eight bits: the highest of them both flags a tenth byte and is its value. */
    private static long putLast(long at, long bits) {
        Memory.putInt(at, (int) bits | 1 << Byte.SIZE);
        return at + 1 + (bits >>> 7);
    }
}
