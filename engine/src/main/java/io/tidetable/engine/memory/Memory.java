package io.tidetable.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** Access to off-heap memory by address. Nothing is checked here: a {@link Gate} keeps what is read alive. */
public final class Memory {
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private Memory() {}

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

    /** Copies between two slots, rounding the length up to their common unit of 16 bytes. */
    public static void copySlot(long from, long to, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, ALL, JAVA_BYTE, to, length + 15 & -16);
    }

    public static void read(long from, byte[] to, int at, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, to, at, length);
    }

    public static void write(byte[] from, int at, long to, int length) {
        if (Bytes.isTwoWords(length)) {
            putLong(to, Bytes.getLong(from, at));
            putLong(to + length - Long.BYTES, Bytes.getLong(from, at + length - Long.BYTES));
        } else {
            MemorySegment.copy(from, at, ALL, JAVA_BYTE, to, length);
        }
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

    public static boolean matches(long address, byte[] bytes, int at, int length) {
        if (length < Long.BYTES) {
            for (int i = 0; i < length; i++) if (getByte(address + i) != bytes[at + i]) return false;
            return true;
        }
        int last = length - Long.BYTES;
        if (Bytes.isTwoWords(length))
            return ((getLong(address) ^ Bytes.getLong(bytes, at))
                            | (getLong(address + last) ^ Bytes.getLong(bytes, at + last)))
                    == 0;
        for (int i = 0; i < last; i += Long.BYTES)
            if (getLong(address + i) != Bytes.getLong(bytes, at + i)) return false;
        return getLong(address + last) == Bytes.getLong(bytes, at + last);
    }
}
