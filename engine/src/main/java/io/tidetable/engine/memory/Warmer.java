package io.tidetable.engine.memory;

import java.lang.foreign.MemorySegment;
import java.util.List;

/** Brings places into the cache by loading from them, in loops so tight that many of the misses overlap. */
public final class Warmer {
    private static final int LINE = 64;

    private final MemorySegment addresses;
    private final long first;

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    public Warmer(int places) {
        addresses = Memory.allocate((long) places * Long.BYTES);
        first = addresses.address();
    }

    /**
     * Loads the first three lines of that many bytes and the last three, which is all of up to five lines. A fold of a
     * wide row uses both its ends. All the bytes must be readable, and the caller must make some use of the result.
     */
    public static int loadLines(long address, int bytes) {
        int last = bytes - 1;
        int second = Math.min(last, LINE);
        int third = Math.min(last, 2 * LINE);
        return Memory.getByte(address)
                + Memory.getByte(address + second)
                + Memory.getByte(address + third)
                + Memory.getByte(address + last - third)
                + Memory.getByte(address + last - second)
                + Memory.getByte(address + last);
    }

    public void set(int index, long address) {
        Memory.putLong(first + (long) index * Long.BYTES, address);
    }

    public long get(int index) {
        return Memory.getLong(first + (long) index * Long.BYTES);
    }

    /** Does as {@link #loadLines} for each of the first {@code count} addresses. */
    public void load(int count, int bytes) {
        // The compiler would take the loops for dead code after an import, in which every row is missing.
        if (count == 0) return;
        long end = first + (long) count * Long.BYTES;
        // Two methods, so that the compiler does not neglect the loop that happened to be rare while it watched.
        sink += bytes <= LINE + 1 ? loadEachEnd(end, bytes - 1) : loadEachLine(end, bytes);
    }

    /** As {@link #loadLines}, for a range of an array that is not empty. The processor foresees the middle of a longer one. */
    public void load(byte[] bytes, int from, int end) {
        int last = end - 1;
        int second = Math.min(last - from, LINE);
        int third = Math.min(last - from, 2 * LINE);
        sink += bytes[from]
                + bytes[from + second]
                + bytes[from + third]
                + bytes[last - third]
                + bytes[last - second]
                + bytes[last];
    }

    /** Loads the start of each array. */
    public void load(List<byte[]> arrays) {
        long sum = 0;
        for (int i = 0; i < arrays.size(); i++) sum += arrays.get(i).length;
        sink += sum;
    }

    private long loadEachEnd(long end, int last) {
        long sum = 0;
        for (long at = first; at != end; at += Long.BYTES) {
            long address = Memory.getLong(at);
            sum += Memory.getByte(address) + Memory.getByte(address + last);
        }
        return sum;
    }

    private long loadEachLine(long end, int bytes) {
        long sum = 0;
        for (long at = first; at != end; at += Long.BYTES) sum += loadLines(Memory.getLong(at), bytes);
        return sum;
    }
}
