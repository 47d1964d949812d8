package io.tidetable.engine.table;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Longs;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Walks one table's versions as of an epoch, in the order of their hashes, so that its whole state is one number. */
final class TableWalk {
    /** Bounds a step that finds little to add, as in a delta of a quiet table. */
    private static final int MOST_KEYS_PER_STEP = 1 << 16;

    private static final int BATCH = 64;

    private final long epoch;
    private final Longs entries = new Longs();
    private final ProbeBatch probes = new ProbeBatch();
    private long position;

    TableWalk(long epoch) {
        this.epoch = epoch;
    }

    boolean done() {
        return position == KeyIndex.HASH_LIMIT;
    }

    void restart() {
        position = 0;
    }

    /** Shows versions, by address, to a visitor that adds to {@code out}, until that has about {@code bytes}. */
    void step(@Nullable VersionedTable table, Bytes out, int bytes, LongConsumer visitor) {
        if (table == null) {
            position = KeyIndex.HASH_LIMIT;
            return;
        }
        int keys = 0;
        do {
            entries.truncate(0);
            long end = table.index.collect(position, KeyIndex.HASH_LIMIT, entries);
            position = visit(table, end, out, bytes, visitor);
            keys += entries.size();
        } while (!done() && out.size() < bytes && keys < MOST_KEYS_PER_STEP);
    }

    /** Returns the hash at which it stopped. */
    private long visit(VersionedTable table, long end, Bytes out, int bytes, LongConsumer visitor) {
        long[] rows = new long[entries.size()];
        long room = (long) bytes - out.size();
        for (int from = 0; from < rows.length; from += BATCH) {
            int to = Math.min(rows.length, from + BATCH);
            probes.touchHeaders(table, entries, from, to);
            for (int i = from; i < to; i++) {
                int version = table.asOf((int) entries.get(i), epoch);
                if (version == 0) continue;
                rows[i] = table.heap.address(version);
                room -= table.heap.capacity(version);
            }
        }
        if (room >= 0) {
            for (long row : rows) if (row != 0) visitor.accept(row);
            return end;
        }
        // Only part may fit, and stopping half way needs the order. Keys with one hash stay together.
        long[] order = new long[rows.length];
        for (int i = 0; i < order.length; i++) order[i] = entries.get(i) >>> 32 << 31 | i;
        Arrays.sort(order);
        for (int i = 0; i < order.length; i++) {
            long hash = order[i] >>> 31;
            if (i > 0 && out.size() >= bytes && hash != order[i - 1] >>> 31) return hash;
            long row = rows[(int) order[i] & Integer.MAX_VALUE];
            if (row != 0) visitor.accept(row);
        }
        return end;
    }
}
