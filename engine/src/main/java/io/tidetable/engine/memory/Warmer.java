package io.tidetable.engine.memory;

import java.lang.foreign.MemorySegment;

/** Brings places into the cache by loading from them, in loops so tight that many of the misses overlap. */
public final class Warmer {
    private static final int LINE = 64;

    /** From here on the processor sees the pattern for itself. */
    private static final int MOST_BYTES = 5 * LINE;

    private final MemorySegment addresses;
    private final long first;

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    public Warmer(int places) {
        addresses = Memory.allocate((long) places * Long.BYTES);
        first = addresses.address();
    }

    public void set(int index, long address) {
        Memory.putLong(first + (long) index * Long.BYTES, address);
    }

    /** Loads the first lines of that many bytes from each of the first {@code count} addresses. */
    public void load(int count, int bytes) {
        long end = first + (long) count * Long.BYTES;
        int last = Math.min(bytes, MOST_BYTES) - 1;
        // Two methods, so that the compiler does not neglect the loop that happened to be rare while it watched.
        sink += last <= LINE ? loadEnds(end, last) : loadLines(end, last);
    }

    /** Loads each line of a range. */
    public void load(byte[] bytes, int from, int end) {
        long sum = 0;
        for (int at = from; at < end; at += LINE) sum += bytes[at];
        sink += sum;
    }

    private long loadEnds(long end, int last) {
        long sum = 0;
        for (long at = first; at != end; at += Long.BYTES) {
            long address = Memory.getLong(at);
            sum += Memory.getByte(address) + Memory.getByte(address + last);
        }
        return sum;
    }

    private long loadLines(long end, int last) {
        long second = Math.min(last, 2 * LINE);
        long third = Math.min(last, 3 * LINE);
        long fourth = Math.min(last, 4 * LINE);
        long sum = 0;
        for (long at = first; at != end; at += Long.BYTES) {
            long address = Memory.getLong(at);
            sum += Memory.getByte(address)
                    + Memory.getByte(address + LINE)
                    + Memory.getByte(address + second)
                    + Memory.getByte(address + third)
                    + Memory.getByte(address + fourth)
                    + Memory.getByte(address + last);
        }
        return sum;
    }
}
