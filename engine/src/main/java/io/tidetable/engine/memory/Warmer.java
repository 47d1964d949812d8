package io.tidetable.engine.memory;

import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Brings places into the cache by loading from them, in loops so tight that many of the misses overlap. The thread waits
 * for them, so where it has other work to do meanwhile, a {@link Prefetcher} is better.
 */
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

    /** Loads the first lines of that many bytes. The caller must make some use of the result. */
    public static int loadLines(long address, int bytes) {
        int last = Math.min(bytes, MOST_BYTES) - 1;
        return Memory.getByte(address)
                + Memory.getByte(address + Math.min(last, LINE))
                + Memory.getByte(address + Math.min(last, 2 * LINE))
                + Memory.getByte(address + Math.min(last, 3 * LINE))
                + Memory.getByte(address + Math.min(last, 4 * LINE))
                + Memory.getByte(address + last);
    }

    public void set(int index, long address) {
        Memory.putLong(first + (long) index * Long.BYTES, address);
    }

    /** Loads from each of the first {@code count} addresses. */
    public void load(int count) {
        long sum = 0;
        for (long at = first, end = first + (long) count * Long.BYTES; at != end; at += Long.BYTES)
            sum += Memory.getByte(Memory.getLong(at));
        sink += sum;
    }

    /** Loads each line of a range. */
    public void load(byte[] bytes, int from, int end) {
        long sum = 0;
        for (int at = from; at < end; at += LINE) sum += bytes[at];
        sink += sum;
    }

    /** Loads the start of each array. */
    public void load(List<byte[]> arrays) {
        long sum = 0;
        for (int i = 0; i < arrays.size(); i++) sum += arrays.get(i).length;
        sink += sum;
    }
}
