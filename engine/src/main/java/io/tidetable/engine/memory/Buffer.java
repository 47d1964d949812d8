package io.tidetable.engine.memory;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;

/** A growable run of bytes off the heap. Its addresses are valid until it next grows, and while it is reachable. */
public final class Buffer {
    private MemorySegment memory = MemorySegment.NULL;
    private long start;
    private long end;
    private long limit;

    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    public int size() {
        return (int) (end - start);
    }

    public void truncate(int size) {
        end = start + size;
    }

    /** Makes room for that many more bytes, and returns where they start. {@link #endAt} then says how many were used. */
    public long reserve(int count) {
        if (limit - end <= count) grow(count);
        return end;
    }

    public void endAt(long address) {
        end = address;
    }

    public void add(long address, int length) {
        Memory.append(address, reserve(length), length);
        end += length;
    }

    public void add(byte[] bytes, int from, int length) {
        Memory.write(bytes, from, reserve(length), length);
        end += length;
    }

    /** Holds just these bytes from now on, and returns where they start. */
    public long fill(byte[] bytes, int from, int length) {
        truncate(0);
        add(bytes, from, length);
        return start;
    }

    public void addLong(long value) {
        Memory.putLong(reserve(Long.BYTES), value);
        end += Long.BYTES;
    }

    public void addVarint(long value) {
        end = Varints.put(reserve(Varints.MAX_BYTES), value);
    }

    /** The same, for a value that nearly always takes one byte. */
    public void addSmall(long value) {
        end = Varints.putSmall(reserve(Varints.MAX_BYTES), value);
    }

    /** Adds the bytes behind their length. */
    public void addSized(long address, int length) {
        addVarint(length);
        add(address, length);
    }

    public byte[] toArray() {
        try {
            return Memory.read(start, size());
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private void grow(int count) {
        int size = size();
        long needed = (long) size + count + 1;
        if (needed > Integer.MAX_VALUE - 16) throw new OutOfMemoryError("a buffer would pass 2 GB");
        int capacity = Math.clamp(2 * (limit - start) + Memory.SLACK, (int) needed, Integer.MAX_VALUE - 16);
        MemorySegment larger = Memory.allocate(capacity);
        MemorySegment.copy(memory, 0, larger, 0, size);
        start = larger.address();
        end = start + size;
        limit = start + capacity;
        memory = larger;
    }
}
