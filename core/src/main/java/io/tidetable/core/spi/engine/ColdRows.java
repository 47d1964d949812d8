package io.tidetable.core.spi.engine;

import io.tidetable.wire.Status;
import java.util.Set;

/**
 * Moves an engine's rows to its spill file. A row that lies there is <em>cold</em>. It comes back into memory when an epoch or a replay
 * opens it, and nothing that a fold or a reader sees depends on where a row is.
 */
public interface ColdRows {
    /**
     * A cold row could not be read back as it was written. This ends the incarnation, so its partitions are rebuilt from their history.
     * As a fault of the machine, it never becomes a dead letter.
     */
    final class DamageError extends InternalError {
        public DamageError(String problem) {
            super("the spill file is damaged: " + problem);
        }
    }

    /**
     * @param bytes how much memory to free; 0 to see only to the file
     * @param committed the newest committed epoch
     * @param spared partitions whose rows must stay
     * @param standbys partitions that nobody reads or waits for, whose rows go sooner
     * @param takesRecent whether the rows that the last few epochs have written may go too
     */
    record Order(long bytes, long committed, Set<Rows> spared, Set<Rows> standbys, boolean takesRecent) {}

    /**
     * @param lastingBytes about how much memory the rows would take if all were spilled that can be
     * @param compacting whether a compaction of the file has yet to end
     * @param failure why the file took no more, or empty
     */
    record Outcome(long freedBytes, long lastingBytes, boolean compacting, String failure) {}

    /** Tells how full memory is. Any thread. */
    @FunctionalInterface
    interface Gauge {
        /** Whether an epoch, or else a load, must spill the rows that it touches, and wait for the disk. */
        boolean writersSpill(boolean loading);
    }

    /** Until this is called, only {@link #spill} spills. */
    void follow(Gauge gauge);

    /** Spills the least recently written rows, and compacts the file a little. It waits for the disk. One thread at a time, beside writers too. */
    Outcome spill(Order order);

    /** Any thread. */
    Status.Spill usage();
}
