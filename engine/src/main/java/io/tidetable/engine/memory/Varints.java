package io.tidetable.engine.memory;

import io.tidetable.wire.codec.MalformedException;

/** The varints of {@link Packed}, off the heap and a word at a time, since a loop's end would be mispredicted. */
public final class Varints {
    public static final int MAX_BYTES = 10;

    private static final long DIGITS = 0x7f7f7f7f7f7f7f7fL;

    private Varints() {}

    // The usual cases are in methods so short that the compiler inlines them, however rare they were while it watched.

    public static long get(long at) {
        long word = Memory.getLong(at);
        return endsIn(word) ? valueIn(word) : getLong(at);
    }

    /** @throws MalformedException if it has no end */
    public static long after(long at) {
        long word = Memory.getLong(at);
        return endsIn(word) ? at + bytesIn(word) : afterLong(at);
    }

    /** Whether the varint with which that word starts also ends in it. The compiler never merges two loads of one word. */
    public static boolean endsIn(long word) {
        return stops(word) != 0;
    }

    /** The value of a varint that {@link #endsIn} the word. */
    public static long valueIn(long word) {
        return digits(word, stops(word));
    }

    /** Its size. */
    public static long bytesIn(long word) {
        return (Long.numberOfTrailingZeros(stops(word)) >>> 3) + 1L;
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

    private static long stops(long word) {
        return ~word & ~DIGITS;
    }

    private static long digits(long word, long stops) {
        return Long.compress(word & (stops ^ (stops - 1)), DIGITS);
    }

    private static long getLong(long at) {
        long ninth = Memory.getByte(at + Long.BYTES);
        long tenth = ninth < 0 ? Memory.getByte(at + Long.BYTES + 1) : 0;
        return Long.compress(Memory.getLong(at), DIGITS) | (ninth & 0x7f) << 56 | tenth << 63;
    }

    private static long afterLong(long at) {
        if (Memory.getByte(at + Long.BYTES) >= 0) return at + Long.BYTES + 1;
        if (Memory.getByte(at + Long.BYTES + 1) >= 0) return at + MAX_BYTES;
        throw new MalformedException("a number is cut short or too long");
    }

    /** The top eight bits: the highest of them both flags a tenth byte and is its value. */
    private static long putLast(long at, long bits) {
        Memory.putInt(at, (int) bits | 1 << Byte.SIZE);
        return at + 1 + (bits >>> 7);
    }
}
