package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import java.util.Arrays;

/**
 * A HyperLogLog whose registers are the slots. While few registers are in use, it counts different cells instead, which tells two values
 * apart with a chance of all but 1 in 400 million. hash4j's sketches cannot say which cells a later step has made needless, and that is
 * what keeps a window little larger than one sketch. A cell's value is:
 *
 * <pre>| more bits of the hash, dropped once many registers are in use: 14 | rank: 5 |</pre>
 *
 * Its summary is one of these, in bytes:
 *
 * <pre>
 * few:   | cells: 8                  | registers in use: 4 | a hash table of cells, each its slot above its value: 4 |
 * many:  | the registers' weights: 8 | registers in use: 4 | each register's rank: 1 |
 * </pre>
 */
final class Distinct implements Aggregate {
    private static final int FEW_REGISTERS = 1024;
    private static final int RANK_BITS = 5, MORE_BITS = 14, VALUE_BITS = RANK_BITS + MORE_BITS;
    private static final int TALLY = 0, USED = 8, BODY = 12;
    private static final long ONE = 1L << 32;
    private static final int RANK = (1 << RANK_BITS) - 1;
    private static final int VALUE = (1 << VALUE_BITS) - 1;
    private static final double ALPHA = 0.7213475204444817; // 1 / (2 ln 2)

    private final int[] registers = new int[Cells.SLOTS];
    private final UsedSlots used = new UsedSlots();
    /** The cells that have lost their register to another, each as its slot above its value. */
    private long[] losers = new long[Long.SIZE];

    private int loserCount;

    static void cellsOf(long hash, CellSink sink) {
        long rank = Math.min(RANK, Long.numberOfLeadingZeros(hash << Cells.SLOT_BITS) + 1);
        sink.add((int) (hash >>> (Long.SIZE - Cells.SLOT_BITS)), (hash & ((1 << MORE_BITS) - 1)) << RANK_BITS | rank);
    }

    static boolean hasCell(int slot, long value) {
        return slot >= 0 && slot < Cells.SLOTS && (value & VALUE) == value && (value & RANK) != 0;
    }

    private boolean isFew() {
        return used.size() <= FEW_REGISTERS;
    }

    @Override
    public void clear() {
        if (isFew()) for (int i = 0; i < used.size(); i++) registers[used.get(i)] = 0;
        else Arrays.fill(registers, 0);
        used.clear();
        loserCount = 0;
    }

    @Override
    public void add(int slot, long value) {
        merge(slot, value);
    }

    @Override
    public void absorb(PaneReader in, PaneWriter out) {
        while (in.next()) if (merge(in.slot(), in.value())) out.add(in.slot(), shortened(in.value()));
    }

    /** Returns whether the cell matters. */
    private boolean merge(int slot, long cell) {
        int value = (int) cell;
        int had = registers[slot];
        if (had == value) return false;
        boolean wins = (value & RANK) > (had & RANK);
        if (had == 0) {
            used.add(slot);
        } else if (isFew() ? !addLoser(slot, wins ? had : value) : !wins) {
            return false;
        }
        if (wins) registers[slot] = value;
        return true;
    }

    private boolean addLoser(int slot, int value) {
        long cell = (long) slot << Integer.SIZE | value;
        for (int i = 0; i < loserCount; i++) if (losers[i] == cell) return false;
        if (loserCount == losers.length) losers = Arrays.copyOf(losers, 2 * loserCount);
        losers[loserCount++] = cell;
        return true;
    }

    private long shortened(long value) {
        return isFew() ? value : value & RANK;
    }

    /** The cells of one slot go by their values, since it depends on the order which of them has the register. */
    @Override
    public void drain(CellSink sink) {
        int count = isFew() ? loserCount : 0;
        Arrays.sort(losers, 0, count);
        int next = 0;
        used.sort();
        for (int i = 0; i < used.size(); i++) {
            int slot = used.get(i);
            long winner = (long) slot << Integer.SIZE | registers[slot];
            while (next < count && losers[next] < winner) sink.add(slot, losers[next++] & VALUE);
            sink.add(slot, shortened(registers[slot]));
            while (next < count && losers[next] >>> Integer.SIZE == slot) sink.add(slot, losers[next++] & VALUE);
        }
    }

    @Override
    public void summarize(Buffer out) {
        int cells = used.size() + loserCount;
        int places = 4 + cells + cells / 2;
        long at = Summary.blank(out, BODY + (isFew() ? places * Integer.BYTES : Cells.SLOTS));
        Memory.putInt(at + USED, used.size());
        if (isFew()) {
            Memory.putLong(at + TALLY, cells);
            for (int i = 0; i < used.size(); i++) enter(at + BODY, places, used.get(i), registers[used.get(i)]);
            for (int i = 0; i < loserCount; i++)
                enter(at + BODY, places, (int) (losers[i] >>> Integer.SIZE), (int) losers[i]);
            return;
        }
        long weights = 0;
        for (int slot = 0; slot < Cells.SLOTS; slot++) {
            Memory.putByte(at + BODY + slot, (byte) (registers[slot] & RANK));
            weights += weight(registers[slot] & RANK);
        }
        Memory.putLong(at + TALLY, weights);
    }

    private static void enter(long table, int places, int slot, int value) {
        int place = home(slot, places);
        while (Memory.getInt(table + (long) place * Integer.BYTES) != 0) place = place + 1 == places ? 0 : place + 1;
        Memory.putInt(table + (long) place * Integer.BYTES, slot << VALUE_BITS | value);
    }

    private static int home(int slot, int places) {
        return (slot * places) >>> Cells.SLOT_BITS;
    }

    /** 2 to the power of minus the rank, in fixed point, or 0 for a register that is not in use. */
    private static long weight(int rank) {
        return (ONE >>> rank) & (ONE - 1);
    }

    @Override
    public boolean update(Summary summary, int slot, long value) {
        if (summary.getInt(USED) <= FEW_REGISTERS) return updateFew(summary, slot, slot << VALUE_BITS | (int) value);
        int rank = (int) value & RANK;
        int at = BODY + (slot & -Integer.BYTES);
        int shift = slot % Integer.BYTES * Byte.SIZE;
        int four = summary.getInt(at);
        int had = (four >>> shift) & RANK;
        if (rank <= had) return true;
        summary.putInt(at, four + ((rank - had) << shift));
        summary.putLong(TALLY, summary.getLong(TALLY) + weight(rank) - weight(had));
        if (had == 0) summary.putInt(USED, summary.getInt(USED) + 1);
        return true;
    }

    /** The search passes all cells of the same register, since they have the same home. */
    private static boolean updateFew(Summary summary, int slot, int cell) {
        int places = (summary.size() - BODY) / Integer.BYTES;
        int used = summary.getInt(USED);
        long cells = summary.getLong(TALLY);
        boolean known = false;
        for (int place = home(slot, places), left = places;
                left > 0;
                left--, place = place + 1 == places ? 0 : place + 1) {
            int other = summary.getInt(BODY + place * Integer.BYTES);
            if (other == cell) return true;
            if (other != 0) {
                known |= other >>> VALUE_BITS == slot;
                continue;
            }
            if (cells >= places - places / 8 || (!known && used == FEW_REGISTERS)) return false;
            summary.putInt(BODY + place * Integer.BYTES, cell);
            summary.putLong(TALLY, cells + 1);
            if (!known) summary.putInt(USED, used + 1);
            return true;
        }
        return false;
    }

    /** Beyond a few, by the improved estimator of Ertl's "New cardinality estimation algorithms for HyperLogLog sketches". */
    @Override
    public long result(Summary summary, double share) {
        int inUse = summary.getInt(USED);
        if (inUse <= FEW_REGISTERS) return summary.getLong(TALLY);
        double sum = (double) summary.getLong(TALLY) / ONE + Cells.SLOTS * sigma(1 - (double) inUse / Cells.SLOTS);
        return Math.round(ALPHA * Cells.SLOTS * Cells.SLOTS / sum);
    }

    /** The sum of x, and of x to the power of 2^k times 2^(k-1) for each k above 0. */
    private static double sigma(double x) {
        double sum = x;
        for (double weight = 1, power = x * x; sum + power * weight > sum; weight *= 2, power *= power)
            sum += power * weight;
        return sum;
    }
}
