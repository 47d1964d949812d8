package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RowUpdateReader;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Pushes back on updates whose rows might not fit in memory. A small update can make a wide row, or bring one back from the
 * disk. Once it is acknowledged, no epoch commits without it, even if the disk is full and takes no row.
 */
final class UpdatedRows {
    /** The rows may take this part of the memory that is left. Their old versions and the node's standbys need room too. */
    private static final int SHARE_DIVISOR = 4;

    private static final class Stamped {
        final long stamp;
        long bytes;

        Stamped(long stamp) {
            this.stamp = stamp;
        }
    }

    private final Context context;
    private final ClusterState state;
    private final Deque<Stamped> uncommitted = new ArrayDeque<>();
    private long usedBytes;

    /** By table, the size of a row without its strings. */
    private long[] fixedBytes = {};

    private int jobVersion = -1;
    private boolean hasColdRows;

    UpdatedRows(Context context) {
        this.context = context;
        state = context.state();
    }

    /** Counts the update in, and returns false if it must be refused. */
    boolean take(RowUpdateReader update, Rows rows, long stamp) {
        if (update.delete()) return true;
        while (!uncommitted.isEmpty() && uncommitted.getFirst().stamp <= state.committed())
            usedBytes -= uncommitted.removeFirst().bytes;
        long neededBytes = SHARE_DIVISOR * usedBytes;
        long roundBytes = context.tuning().shuffleBytes();
        // An epoch may always add one round's memory, and otherwise must leave two free.
        if (neededBytes > roundBytes
                && neededBytes + 2 * roundBytes > context.host().memoryLeftBytes()) return false;

        if (uncommitted.isEmpty() || uncommitted.getLast().stamp != stamp) {
            uncommitted.add(new Stamped(stamp));
            hasColdRows = context.ports().engine().coldRows().usage().rows() > 0;
        }
        long bytes = Math.max(fixedBytes(update.table()), hasColdRows ? coldBytes(update, rows) : 0);
        uncommitted.getLast().bytes += bytes;
        usedBytes += bytes;
        return true;
    }

    private long coldBytes(RowUpdateReader update, Rows rows) {
        try {
            rows.read(update.table(), update.key(), state.committed(), state.committedMillis());
            return 0;
        } catch (Rows.GoneException _) {
            return 0;
        } catch (Rows.ColdException cold) {
            return cold.rowBytes;
        }
    }

    private long fixedBytes(int table) {
        if (jobVersion != state.job().number()) {
            jobVersion = state.job().number();
            fixedBytes = state.job().catalog().tables().stream()
                    .mapToLong(schema -> schema.fields().stream()
                            .mapToLong(UpdatedRows::fixedBytes)
                            .sum())
                    .toArray();
        }
        return fixedBytes[table];
    }

    private static long fixedBytes(Catalog.Field field) {
        return switch (field.type()) {
            case FLOATS -> (long) field.size() * Float.BYTES;
            case INTEGER, DOUBLE, BOOLEAN, CHOICE, STRING, BYTES -> Long.BYTES;
        };
    }
}
