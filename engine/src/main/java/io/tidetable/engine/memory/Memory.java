package io.tidetable.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Field;
import java.util.Objects;
import sun.misc.Unsafe;

/**
 * Access to off-heap memory by address. Nothing is checked here: a {@link Gate}, a {@link Buffer} or a {@link Space}
 * keeps what is read alive.
 *
 * <p>Each of those ends in {@link #SLACK}. So a short value is handled in whole words, with no branch on its length
 * for the processor to mispredict.
 *
 * <p>The checks of a memory segment would add a fifth to an event's cost, and quadruple it until the code is fully compiled.
 */
@SuppressWarnings("removal")
public final class Memory {
    /** How far past the end of a value it is safe to read. */
    public static final int SLACK = 64;

    /** What is readable after each allocation: the {@link #SLACK}, and room for a {@link Warmer} that only guesses a record's size. */
    static final int TAIL_BYTES = 8 * SLACK;

    public static final int TWO_WORDS = 2 * Long.BYTES;

    private static final int MAX_SHORT_BYTES = 256;
    private static final int SIX_WORDS = 3 * TWO_WORDS;
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final Unsafe UNSAFE = unsafe();

    /** Two words of ones end here, and two of zeros start. A byte of 1 lies {@link #PAD_DISTANCE} further on, amid zeros. */
    private static final long MASK_EDGE = Arena.global()
                    .allocate(SLACK, SLACK)
                    .copyFrom(MemorySegment.ofArray(new long[] {-1, -1, 0, 0, 1, 0}))
                    .address()
            + TWO_WORDS;

    private static final int PAD_DISTANCE = TWO_WORDS;

    private static final ThreadLocal<long[]> ALLOCATED = ThreadLocal.withInitial(() -> new long[1]);

    private Memory() {}

    /** The sum of all that this thread has had from {@link #allocate}. */
    public static long allocatedByThread() {
        return ALLOCATED.get()[0];
    }

    /** Zeros, on cache lines of their own, which last as long as the segment is reachable. */
    public static MemorySegment allocate(long bytes) {
        ALLOCATED.get()[0] += bytes;
        if (bytes < Libc.HUGE_PAGE_BYTES) return Arena.ofAuto().allocate(bytes + TAIL_BYTES, SLACK);
        MemorySegment large = Arena.ofAuto().allocate(bytes + TAIL_BYTES, Libc.HUGE_PAGE_BYTES);
        // The arena has zeroed it, and so put it on small pages.
        Libc.advise(large.address(), bytes & -Libc.HUGE_PAGE_BYTES, Libc.USE_HUGE_PAGES);
        Libc.advise(large.address(), bytes & -Libc.HUGE_PAGE_BYTES, Libc.DISCARD);
        return large;
    }

    /**
     * Has the C library give large blocks back to the system as they are freed. Left alone, glibc raises both limits whenever one is
     * freed. Each of its arenas, of which there are eight to a core, then keeps up to 64 MiB at its end, where no trimming reaches.
     */
    public static void returnFreedBlocks() {
        Libc.tune(Libc.MAP_THRESHOLD, 1 << 20);
        Libc.tune(Libc.TRIM_THRESHOLD, 128 << 10);
    }

    /** Only a hint. Linux follows it from version 6.1 on, unless the system denies huge pages. */
    public static void moveToHugePages(long address, long bytes) {
        Libc.advise(address, bytes, Libc.COLLAPSE);
    }

    public static long getLong(long at) {
        return UNSAFE.getLong(null, at);
    }

    public static void putLong(long at, long value) {
        UNSAFE.putLong(null, at, value);
    }

    public static int getInt(long at) {
        return UNSAFE.getInt(null, at);
    }

    public static void putInt(long at, int value) {
        UNSAFE.putInt(null, at, value);
    }

    public static byte getByte(long at) {
        return UNSAFE.getByte(null, at);
    }

    public static void putByte(long at, byte value) {
        UNSAFE.putByte(null, at, value);
    }

    /** The ranges may overlap. */
    public static void copy(long from, long to, int length) {
        UNSAFE.copyMemory(from, to, length);
    }

    /** For ranges that do not overlap, whose length is a few times two words. A call of {@link #copy} costs more than such a copy. */
    public static void copyUnits(long from, long to, int length) {
        long end = from + length;
        for (long lines = from + (length & -SLACK); from != lines; from += SLACK, to += SLACK) {
            copySixWords(from, to, 0);
            copyTwoWords(from, to, SIX_WORDS);
        }
        for (; from != end; from += TWO_WORDS, to += TWO_WORDS) copyTwoWords(from, to, 0);
    }

    /** For ranges that do not overlap, and are mostly the size of an event. */
    public static void copyShort(long from, long to, int length) {
        if (length < TWO_WORDS || length > MAX_SHORT_BYTES) {
            copy(from, to, length);
            return;
        }
        int last = length - TWO_WORDS;
        copyTwoWords(from, to, 0);
        copyTwoWords(from, to, Math.min(last, TWO_WORDS));
        if (length > SIX_WORDS)
            copyUnits(from + 2 * TWO_WORDS, to + 2 * TWO_WORDS, (length & -TWO_WORDS) - 2 * TWO_WORDS);
        copyTwoWords(from, to, last);
    }

    /** The same, to a place whose first two words may be spoilt however short the value is. */
    public static void spill(long from, long to, int length) {
        if (length > TWO_WORDS) copyShort(from, to, length);
        else if (length > 0) copyTwoWords(from, to, 0);
    }

    /** The same, to the start of an array. */
    public static void spill(long from, byte[] to, int length) {
        if (length == 0 || length > TWO_WORDS || to.length < TWO_WORDS) {
            read(from, to, 0, length);
            return;
        }
        readWord(from, to, 0, 0);
        readWord(from, to, 0, Long.BYTES);
    }

    /** The same, to the end of a {@link Buffer} or a {@link Space}, where the {@link #SLACK} after the value may be spoilt. */
    public static void append(long from, long to, int length) {
        if (length > TWO_WORDS) appendLong(from, to, length);
        else if (length > 0) copyTwoWords(from, to, 0);
    }

    /** As {@link #append}, for a length of one or more that is seldom under two words. */
    public static void appendLong(long from, long to, int length) {
        if (length > 2 * SIX_WORDS) {
            copy(from, to, length);
            return;
        }
        copySixWords(from, to, 0);
        if (length > SIX_WORDS) copySixWords(from, to, SIX_WORDS);
    }

    /** As {@link #append}, for a record's slots. */
    public static void appendWords(long from, long to, int length) {
        if (length > SLACK) {
            appendLong(from, to, length);
            return;
        }
        copySixWords(from, to, 0);
        copyTwoWords(from, to, SIX_WORDS);
    }

    public static void read(long from, byte[] to, int at, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, to, at, length);
    }

    /** The same, for a range that is mostly the size of an event. */
    public static void readShort(long from, byte[] to, int at, int length) {
        if (length < Long.BYTES || length > MAX_SHORT_BYTES) {
            read(from, to, at, length);
            return;
        }
        Objects.checkFromIndexSize(at, length, to.length);
        int last = length - Long.BYTES;
        readWord(from, to, at, 0);
        readWord(from, to, at, Math.min(last, Long.BYTES));
        readWord(from, to, at, Math.min(last, TWO_WORDS));
        for (int offset = TWO_WORDS + Long.BYTES; offset < last; offset += TWO_WORDS) {
            readWord(from, to, at, offset);
            readWord(from, to, at, Math.min(last, offset + Long.BYTES));
        }
        readWord(from, to, at, last);
    }

    private static void readWord(long from, byte[] to, long at, int offset) {
        UNSAFE.putLong(to, Unsafe.ARRAY_BYTE_BASE_OFFSET + at + offset, getLong(from + offset));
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
        UNSAFE.setMemory(at, length, (byte) 0);
    }

    /** The same, where the {@link #SLACK} after the range may be spoilt. */
    public static void zeroWords(long at, int length) {
        for (int word = 0; word < SLACK; word += Long.BYTES) putLong(at + word, 0);
        if (length > SLACK) zero(at + SLACK, length - SLACK);
    }

    public static boolean isZero(long at, int length) {
        for (; length > Long.BYTES; length -= Long.BYTES, at += Long.BYTES) if (getLong(at) != 0) return false;
        return (getLong(at) & mask(length, 0)) == 0;
    }

    public static boolean equal(long a, long b, int length) {
        if (length > TWO_WORDS) return equalLong(a, b, length);
        long low = (getLong(a) ^ getLong(b)) & mask(length, 0);
        long high = (getLong(a + Long.BYTES) ^ getLong(b + Long.BYTES)) & mask(length, Long.BYTES);
        return (low | high) == 0;
    }

    /** The word at that offset, 0 or 8, of a value of under two words that is followed by a byte of 1 and then zeros. */
    static long padded(long at, int length, int offset) {
        return (getLong(at + offset) & mask(length, offset)) | mask(length, offset + PAD_DISTANCE);
    }

    /** A mask of a word's first bytes. */
    public static long firstBytes(int count) {
        return mask(count, 0);
    }

    /** The word at that offset of a run of ones, which is up to two words long and followed by zeros. */
    private static long mask(int length, int offset) {
        return getLong(MASK_EDGE - length + offset);
    }

    private static boolean equalLong(long a, long b, int length) {
        int last = length - TWO_WORDS;
        long differing = difference(a, b, last);
        for (long at = 0, end = (last + 2L * TWO_WORDS - 1) & -(2 * TWO_WORDS); at != end; at += 2 * TWO_WORDS)
            differing |= difference(a, b, at) | difference(a, b, Math.min((int) at + TWO_WORDS, last));
        return differing == 0;
    }

    /** The bits in which the two words at that offset differ. */
    private static long difference(long a, long b, long offset) {
        return (getLong(a + offset) ^ getLong(b + offset))
                | (getLong(a + offset + Long.BYTES) ^ getLong(b + offset + Long.BYTES));
    }

    private static void copySixWords(long from, long to, int offset) {
        copyTwoWords(from, to, offset);
        copyTwoWords(from, to, offset + TWO_WORDS);
        copyTwoWords(from, to, offset + 2 * TWO_WORDS);
    }

    private static void copyTwoWords(long from, long to, int offset) {
        putLong(to + offset, getLong(from + offset));
        putLong(to + offset + Long.BYTES, getLong(from + offset + Long.BYTES));
    }

    private static Unsafe unsafe() {
        try {
            Field field = Unsafe.class.getDeclaredField("theUnsafe");
            field.setAccessible(true);
            return (Unsafe) field.get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no sun.misc.Unsafe", e);
        }
    }
}
