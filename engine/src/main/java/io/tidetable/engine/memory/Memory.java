package io.tidetable.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.dynatrace.hash4j.hashing.ByteAccess;
import io.tidetable.wire.Partitioning;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Access to off-heap memory by address. Nothing is checked here: a {@link Gate}, a {@link Buffer} or a {@link Space}
 * keeps what is read alive.
 *
 * <p>Each of those ends in {@link #SLACK}. So a short value is handled in whole words, with no branch on its length
 * for the processor to mispredict.
 */
public final class Memory {
    /** How far past the end of a value it is safe to read. */
    public static final int SLACK = 64;

    public static final int TWO_WORDS = 2 * Long.BYTES;

    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final Access ACCESS = new Access();

    /** Two words of ones end here, and two of zeros start. */
    private static final long MASK_EDGE =
            Arena.global().allocateFrom(JAVA_LONG_UNALIGNED, -1, -1, 0, 0).address() + TWO_WORDS;

    private Memory() {}

    /** Zeros, on cache lines of their own, which last as long as the segment is reachable. */
    public static MemorySegment allocate(long bytes) {
        return Arena.ofAuto().allocate(bytes + SLACK, SLACK);
    }

    public static long getLong(long at) {
        return ALL.get(JAVA_LONG_UNALIGNED, at);
    }

    public static void putLong(long at, long value) {
        ALL.set(JAVA_LONG_UNALIGNED, at, value);
    }

    public static int getInt(long at) {
        return ALL.get(JAVA_INT_UNALIGNED, at);
    }

    public static void putInt(long at, int value) {
        ALL.set(JAVA_INT_UNALIGNED, at, value);
    }

    public static byte getByte(long at) {
        return ALL.get(JAVA_BYTE, at);
    }

    public static void putByte(long at, byte value) {
        ALL.set(JAVA_BYTE, at, value);
    }

    /** The ranges may overlap. */
    public static void copy(long from, long to, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, ALL, JAVA_BYTE, to, length);
    }

    /** Copies to a place whose next {@link #SLACK} bytes may be spoilt; for up to two words, only those two are. */
    public static void spill(long from, long to, int length) {
        if (length > TWO_WORDS) {
            copy(from, to, Math.max(length, SLACK));
        } else if (length > 0) {
            putLong(to, getLong(from));
            putLong(to + Long.BYTES, getLong(from + Long.BYTES));
        }
    }

    public static void read(long from, byte[] to, int at, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, to, at, length);
    }

    public static byte[] read(long from, int length) {
        byte[] bytes = new byte[length];
        read(from, bytes, 0, length);
        return bytes;
    }

    public static void write(byte[] from, int at, long to, int length) {
        MemorySegment.copy(from, at, ALL, JAVA_BYTE, to, length);
    }

    public static void zero(long at, int length) {
        long end = at + length;
        for (; at + Long.BYTES <= end; at += Long.BYTES) putLong(at, 0);
        for (; at < end; at++) putByte(at, (byte) 0);
    }

    public static boolean isZero(long at, int length) {
        long end = at + length;
        for (; at + Long.BYTES <= end; at += Long.BYTES) if (getLong(at) != 0) return false;
        for (; at < end; at++) if (getByte(at) != 0) return false;
        return true;
    }

    /** @param length one or more */
    public static boolean equal(long a, long b, int length) {
        for (; length > TWO_WORDS; length -= Long.BYTES, a += Long.BYTES, b += Long.BYTES)
            if (getLong(a) != getLong(b)) return false;
        long mask = MASK_EDGE - length;
        long low = (getLong(a) ^ getLong(b)) & getLong(mask);
        long high = (getLong(a + Long.BYTES) ^ getLong(b + Long.BYTES)) & getLong(mask + Long.BYTES);
        return (low | high) == 0;
    }

    /** The hash that {@link Partitioning} gives these bytes. */
    public static long hash(long at, int length) {
        return Partitioning.hash(ACCESS, at, length, ACCESS);
    }

    private static final class Access implements ByteAccess<Access> {
        @Override
        public byte getByte(Access unused, long at) {
            return Memory.getByte(at);
        }

        @Override
        public int getInt(Access unused, long at) {
            return Memory.getInt(at);
        }

        @Override
        public long getLong(Access unused, long at) {
            return Memory.getLong(at);
        }
    }
}
