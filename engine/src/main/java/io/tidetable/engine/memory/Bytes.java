package io.tidetable.engine.memory;

import io.tidetable.wire.Packed;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable run of bytes on the heap, and little-endian access to arrays. */
public final class Bytes {
    /** The bits of eight bytes of a varint that hold its value. */
    public static final long VARINT_DIGITS = 0x7f7f7f7f7f7f7f7fL;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LONGEST_VARINT = 10;

    private byte[] array;
    private int size;

    public Bytes() {
        this(64);
    }

    public Bytes(int capacity) {
        array = new byte[capacity];
    }

    public static long getLong(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    public static int getInt(byte[] bytes, int at) {
        return (int) INTS.get(bytes, at);
    }

    public static void putInt(byte[] bytes, int at, int value) {
        INTS.set(bytes, at, value);
    }

    public static boolean equal(byte[] a, int aAt, byte[] b, int bAt, int length) {
        if (!isTwoWords(length)) return Arrays.equals(a, aAt, aAt + length, b, bAt, bAt + length);
        int last = length - Long.BYTES;
        return ((getLong(a, aAt) ^ getLong(b, bAt)) | (getLong(a, aAt + last) ^ getLong(b, bAt + last))) == 0;
    }

    /** Most keys fit two words, which may overlap. Those take no call, and no branch that depends on the length. */
    public static boolean isTwoWords(int length) {
        return length >= Long.BYTES && length <= 2 * Long.BYTES;
    }

    /** Valid until the next addition. */
    public byte[] array() {
        return array;
    }

    public int size() {
        return size;
    }

    public void truncate(int size) {
        this.size = size;
    }

    /** Adds that many bytes, of any content, and returns where they start. */
    public int extend(int count) {
        reserve(count);
        size += count;
        return size - count;
    }

    public void add(byte[] bytes, int from, int length) {
        int at = extend(length);
        if (isTwoWords(length)) {
            LONGS.set(array, at, getLong(bytes, from));
            LONGS.set(array, at + length - Long.BYTES, getLong(bytes, from + length - Long.BYTES));
        } else {
            System.arraycopy(bytes, from, array, at, length);
        }
    }

    public void addMemory(long address, int length) {
        int at = extend(length);
        Memory.read(address, array, at, length);
    }

    public void addLong(long value) {
        int at = extend(Long.BYTES);
        LONGS.set(array, at, value);
    }

    public void addVarint(long value) {
        reserve(LONGEST_VARINT);
        if (value >>> 56 != 0) {
            size = Packed.putVarint(array, size, value);
            return;
        }
        // Without a loop, whose end the processor would mispredict.
        int length = Packed.varintSize(value);
        LONGS.set(
                array,
                size,
                Long.expand(value, VARINT_DIGITS) | (~VARINT_DIGITS & ((1L << (Byte.SIZE * (length - 1))) - 1)));
        size += length;
    }

    /** Adds the bytes behind their length. */
    public void addSized(byte[] bytes, int from, int length) {
        addVarint(length);
        add(bytes, from, length);
    }

    public byte[] toArray() {
        return Arrays.copyOf(array, size);
    }

    /** Makes room for that many more bytes. */
    public void reserve(int count) {
        if (array.length - size < count) grow(count);
    }

    private void grow(int count) {
        long needed = (long) size + count;
        if (needed > Integer.MAX_VALUE - 16) throw new OutOfMemoryError("a buffer would pass 2 GB");
        array = Arrays.copyOf(array, Math.clamp(2L * array.length, (int) needed, Integer.MAX_VALUE - 16));
    }
}
