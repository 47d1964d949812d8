package io.tidetable.core.spi.engine;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Selection;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All tables' versioned rows of one partition. One writer at a time: an epoch, a replay or a restore. Reads and cursors
 * may run beside an epoch, on any thread, and take no lock.
 */
public interface Rows {
    /** The epoch asked for has been freed, or the partition closed. */
    final class GoneException extends RuntimeException {
        public GoneException() {
            super("that epoch is no longer held", null, false, false);
        }
    }

    /** The row is in the spill file, so only {@link #fetch} can read it. */
    final class ColdException extends RuntimeException {
        /** About the row's size. */
        public final int rowBytes;

        public ColdException(int rowBytes) {
            super("that row is not in memory", null, false, false);
            this.rowBytes = rowBytes;
        }
    }

    /** Walks rows as of one epoch, which must stay retained. One thread at a time. */
    interface Cursor {
        /** About that many bytes of whole rows; maybe none. May throw {@link GoneException}. */
        byte[] next(int bytes);

        boolean done();
    }

    int partition();

    /**
     * The {@link Packed} row as of a committed epoch with that batch time, or null if it is missing or expired.
     *
     * @throws GoneException rather than ever giving another epoch's row
     * @throws ColdException rather than waiting for the disk. The rows of built-in tables are never cold.
     */
    byte @Nullable [] read(int table, byte[] key, long epoch, long timeMillis);

    /** As {@link #read}, but it waits for the disk if the row is cold. The row stays cold. */
    byte @Nullable [] fetch(int table, byte[] key, long epoch, long timeMillis);

    /** A table's rows, in the form of {@link Reply.Part}. */
    default Cursor scan(int table, long epoch, long timeMillis) {
        return scan(table, epoch, timeMillis, false);
    }

    /** @param deadlines whether each row starts with the time at which it expires */
    default Cursor scan(int table, long epoch, long timeMillis, boolean deadlines) {
        return scan(table, epoch, timeMillis, deadlines, Long.MAX_VALUE);
    }

    /** @param expiredAfter as for a {@link #reader} */
    default Cursor scan(int table, long epoch, long timeMillis, boolean deadlines, long expiredAfter) {
        TableReader reader = reader(Selection.allOf(table, deadlines), epoch, timeMillis, expiredAfter);
        return new Cursor() {
            private long rank;

            @Override
            public byte[] next(int bytes) {
                if (done()) return new byte[0];
                Reply.Part part = reader.read(rank, bytes);
                rank = part.next();
                return part.rows();
            }

            @Override
            public boolean done() {
                return rank == Reply.Part.END;
            }
        };
    }

    /** @param expiredAfter expired rows are given too, if their deadline is later than this */
    TableReader reader(Selection selection, long epoch, long timeMillis, long expiredAfter);

    /** All tables' changes after epoch {@code since}, deletions too, up to {@code epoch}. Since 0, it gives every row. */
    Cursor checkpoint(long since, long epoch);

    /** Applies one chunk of a checkpoint made at that epoch: the base's chunks first, then each delta's. Those of one checkpoint may be applied on several threads at once. */
    default void restore(Catalog catalog, long epoch, byte[] chunk) {
        restore(catalog, epoch, chunk, 0, () -> true);
    }

    /**
     * The same, for as long as there is room for the unpacked rows.
     *
     * @param from 0, or what the last call for this chunk returned
     * @return where it has stopped, which is the chunk's length at the end
     */
    int restore(Catalog catalog, long epoch, byte[] chunk, int from, BooleanSupplier hasRoom);

    /**
     * Says what must stay readable: every epoch from {@code oldest} on, and the pinned ones. No checkpoint will ask for
     * changes since an epoch below {@code checkpointed}, except since 0. Cheap, and from the protocol thread at any time:
     * the next writer does the freeing.
     */
    void retain(long oldest, long[] pinned, long checkpointed);

    /**
     * Does that freeing now, so that the next epoch need not. It does nothing once an epoch after the committed one has
     * begun to write. Any worker, beside a writer too.
     */
    void tidy(long committed);

    /** Drops the versions that {@link Program#follow} wrote for that epoch, which must be the last one written. For the writer. */
    void abort(long epoch);

    /** Any thread. */
    long rowCount();

    /** One table's rows. Any thread; beside a writer the count is only roughly right. */
    long rowCount(int table);

    /** What one table's rows take in memory and in the spill file, as roughly. */
    long rowBytes(int table);

    /** The memory of the rows' pages, as the last writer left it. Any thread. */
    long bytes();

    /** The most that {@link #bytes} has been since the last {@link #resetPeak} or spill, in a load too. Any thread. */
    long peakBytes();

    void resetPeak();

    /** Frees everything, once readers and cursors under way have left. No writer is running. */
    void close();
}
