package io.tidetable.engine.memory;

import java.lang.foreign.MemorySegment;

/**
 * Brings places into the cache by loading from them, in loops so tight that many of the misses overlap.
 *
 * <p>Each turn of such a loop overwrites what the turn before loaded, and only the last turn's values are used. An instruction that
 * used each value, even an addition, would wait in the processor's scheduler, which has room for far fewer than can miss at once.
 * A load across the end of a line fetches both lines.
 */
public final class Warmer {
    private static final int LINE = 64;
    public static final int RANGE_BYTES = 5 * LINE;

    /** The most loads for one place, and how many a turn of the loop makes. */
    private static final int LOADS = 4;

    private final MemorySegment addresses;
    private final long first;

    /** The addresses to load from. They are worked out beforehand, since each instruction between two loads keeps them apart. */
    private final long loads;

    private long loadsEnd;

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    public Warmer(int places) {
        addresses = Memory.allocate((1L + LOADS) * places * Long.BYTES);
        first = addresses.address();
        loadsEnd = loads = first + (long) places * Long.BYTES;
    }

    public void set(int index, long address) {
        Memory.putLong(first + (long) index * Long.BYTES, address);
    }

    public long get(int index) {
        return Memory.getLong(first + (long) index * Long.BYTES);
    }

    /**
     * Loads the start of a record at each of the first {@code count} addresses that have been {@link #set}.
     *
     * @param usualBytes a guess. A record may be smaller and end its allocation, so no load goes beyond an allocation's tail.
     */
    public void load(int count, int usualBytes) {
        int bytes = Math.min(usualBytes, Memory.TAIL_BYTES - LINE);
        long listed = loadsEnd;
        for (long at = first, end = first + (long) count * Long.BYTES; at != end; at += Long.BYTES)
            listed = list(listed, Memory.getLong(at), bytes);
        loadsEnd = listed;
        load();
    }

    /** Adds a place for the next {@link #load()}. Of over seven lines, only both ends are loaded, which a fold of a wide row uses. */
    public void add(long address, int bytes) {
        loadsEnd = list(loadsEnd, address, bytes);
    }

    /** Loads the places that have been added since the last call. */
    public void load() {
        // The compiler would take the loop for dead code after an import, in which every row is missing.
        if (loadsEnd == loads) return;
        for (int spare = 0; spare < LOADS; spare++) Memory.putLong(loadsEnd + (long) spare * Long.BYTES, loads);
        long turnBytes = LOADS * Long.BYTES;
        long end = loads + Math.ceilDiv(loadsEnd - loads, turnBytes) * turnBytes;
        loadsEnd = loads;
        int a = 0, b = 0, c = 0, d = 0;
        for (long at = loads; at != end; at += turnBytes) {
            a = Memory.getInt(Memory.getLong(at));
            b = Memory.getInt(Memory.getLong(at + Long.BYTES));
            c = Memory.getInt(Memory.getLong(at + 2 * Long.BYTES));
            d = Memory.getInt(Memory.getLong(at + 3 * Long.BYTES));
        }
        sink += a + b + c + d;
    }

    /**
     * Loads {@link #RANGE_BYTES} from that offset in each of some ranges, none of them empty.
     *
     * @param ranges from {@code first} up to {@code limit}, three numbers for each: its array, its start and its end
     */
    public void load(byte[][] arrays, int[] ranges, int first, int limit, int offset) {
        byte a = 0, b = 0, c = 0, d = 0, e = 0;
        for (long at = first; at != limit; at += 3) {
            byte[] bytes = arrays[ranges[(int) at]];
            int last = ranges[(int) at + 2] - 1;
            int from = Math.min(last, ranges[(int) at + 1] + offset);
            a = bytes[from];
            b = bytes[Math.min(last, from + LINE)];
            c = bytes[Math.min(last, from + 2 * LINE)];
            d = bytes[Math.min(last, from + 3 * LINE)];
            e = bytes[Math.min(last, from + 4 * LINE)];
        }
        sink += a + b + c + d + e;
    }

    /** Loads a range whose size is a multiple of four lines. The processor foresees such loads, so each costs a third of a scattered one. */
    public void loadWhole(long address, int bytes) {
        int a = 0, b = 0;
        for (long at = address + LINE - 1, end = at + bytes; at != end; at += 4 * LINE) {
            a = Memory.getInt(at);
            b = Memory.getInt(at + 2 * LINE);
        }
        sink += a + b;
    }

    /** Loads all of an array, unless it has more lines than the uses that will be made of it. */
    public void load(long[] array, int uses) {
        int step = LINE / Long.BYTES;
        if (array.length > uses * step) return;
        long sum = array[array.length - 1];
        for (int at = 0; at < array.length; at += step) sum += array[at];
        sink += sum;
    }

    /** Loads each line of that many bytes. */
    public void loadAll(long address, long bytes) {
        long sum = 0;
        for (long at = address; at < address + bytes; at += LINE) sum += Memory.getByte(at);
        sink += sum;
    }

    /** Keeps loads that were made elsewhere from being optimised away. */
    public void use(long loaded) {
        sink += loaded;
    }

    /** Lists the loads for one place, which touch none but its lines. Returns the list's new end. */
    private static long list(long end, long address, int bytes) {
        long firstEdge = address | (LINE - 1);
        if (bytes <= LINE) {
            long excess = address + Math.max(0, bytes - Integer.BYTES) - firstEdge;
            Memory.putLong(end, firstEdge + (excess & (excess >> 63)));
            return end + Long.BYTES;
        }
        long lastEdge = ((address + bytes - 1) & -LINE) - 1;
        Memory.putLong(end, firstEdge);
        Memory.putLong(end + Long.BYTES, lastEdge);
        if (bytes <= 3 * LINE) return end + 2 * Long.BYTES;
        Memory.putLong(end + 2 * Long.BYTES, firstEdge + 2 * LINE);
        if (bytes <= 5 * LINE) return end + 3 * Long.BYTES;
        Memory.putLong(end + 3 * Long.BYTES, lastEdge - 2 * LINE);
        return end + LOADS * Long.BYTES;
    }
}
