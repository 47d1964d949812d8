package io.tidetable.core.replica;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.engine.Rows;
import java.util.List;

/** The lineage that a partition's checkpoints do not cover, and what those checkpoints have cost. */
final class ReplayDebt {
    private static final int LEAST_GROWTH_CHUNKS = 32;
    private static final int GROWTH_DIVISOR = 32;

    /** The budget for lineage is so many times the size and the replay time at which checkpoints start. */
    private static final int BUDGET_LIMITS = 6;

    /** No checkpoint can keep lineage below what a few epochs leave, so lower settings do not shrink the budget any further. */
    private static final int LEAST_BUDGET_EPOCH_SIZES = 2;

    private static final int LEAST_BUDGET_INTERVALS = 16;

    /** Its multiples spread evenly between whole numbers, however few are taken. */
    private static final double GOLDEN_RATIO = 0.6180339887;

    record Amount(long nanos, long bytes, long sinceNanos) {
        static final Amount NONE = new Amount(0, 0, 0);
    }

    /**
     * The debt of several partitions.
     *
     * @param growthBytes the part of the lineage that has added rows
     * @param rowBytes the memory of their rows
     */
    record Total(long nanos, long bytes, long oldestNanos, long growthBytes, long rowBytes) {
        /**
         * The lineage of an import is as large as its rows, and its files are freed only once every partition has a checkpoint. So checkpoints
         * follow an import closely, or the disks would hold all rows twice.
         */
        long mostGrowthBytes(Tuning tuning) {
            return Math.max((long) LEAST_GROWTH_CHUNKS * tuning.chunkBytes(), rowBytes / GROWTH_DIVISOR);
        }

        /** As a multiple of the limit that it exceeds most. */
        double pressure(Tuning tuning) {
            double ofTime = (double) nanos / Math.max(1, tuning.replayDebt().toNanos());
            double ofAge =
                    (double) oldestNanos / Math.max(1, tuning.checkpointAge().toNanos());
            double ofGrowth = (double) growthBytes / mostGrowthBytes(tuning);
            return Math.max(Math.max(ofTime, ofAge), Math.max(ofGrowth, (double) bytes / tuning.lineageBytes()));
        }
    }

    /** How much of a node's budget so much lineage takes. Events wait from 100. See journal/a-budget-for-lineage.md. */
    static int percentOfBudget(long nanos, long bytes, Tuning tuning, long intervalNanos) {
        double mostNanos = Math.max(
                BUDGET_LIMITS * (double) tuning.replayDebt().toNanos(),
                LEAST_BUDGET_INTERVALS * (double) intervalNanos);
        double mostBytes = Math.max(
                BUDGET_LIMITS * (double) tuning.lineageBytes(),
                LEAST_BUDGET_EPOCH_SIZES * (double) tuning.epochBytes());
        return (int) (100 * Math.max(nanos / mostNanos, bytes / mostBytes));
    }

    /** What share of its base the last delta of a node has replaced. A partition that has written none goes by that. */
    static final class UsualDelta {
        private double share;
    }

    private long nanos;
    private long bytes;
    private long sinceNanos;
    private long growthBytes;
    private long mostRows;
    private long memoryBytes;
    private long checkpointed;
    private long baseBytes;
    private long deltaBytes;
    private long expectedDeltaBytes;
    private boolean hasWrittenDelta;
    private long mostRowBytes;

    /** How early its first run of deltas ends, as a share of the usual. Otherwise all partitions would have their most deltas at once. */
    private double headStart;

    ReplayDebt(int partition) {
        headStart = partition * GOLDEN_RATIO % 1;
    }

    static Total total(List<Replica> replicas, long now) {
        long nanos = 0;
        long bytes = 0;
        long oldestNanos = 0;
        long growthBytes = 0;
        long rowBytes = 0;
        for (Replica replica : replicas) {
            nanos += replica.debt.nanos;
            bytes += replica.debt.bytes;
            growthBytes += replica.debt.growthBytes;
            rowBytes += replica.debt.memoryBytes;
            oldestNanos = Math.max(oldestNanos, replica.debt.ageNanos(now));
        }
        return new Total(nanos, bytes, oldestNanos, growthBytes, rowBytes);
    }

    void add(long busyNanos, long lineageBytes, long now) {
        if (bytes == 0) sinceNanos = now;
        nanos += busyNanos;
        bytes += lineageBytes;
    }

    /** Call after an epoch that has left that much lineage. It goes by the number of rows, since memory grows in steps, and with old versions. */
    void noteGrowth(Rows rows, long lineageBytes) {
        long count = rows.rowCount();
        memoryBytes = rows.bytes();
        if (count <= mostRows) return;
        growthBytes += Math.min((count - mostRows) * (memoryBytes / count), lineageBytes);
        mostRows = count;
    }

    long growthBytes() {
        return growthBytes;
    }

    /** For a replica that is not serving, whose debt the owner's checkpoints pay. */
    void follow(long newestCheckpoint) {
        if (checkpointed != newestCheckpoint) clear();
        checkpointed = newestCheckpoint;
    }

    long nanos() {
        return nanos;
    }

    long bytes() {
        return bytes;
    }

    long ageNanos(long now) {
        return bytes == 0 ? 0 : now - sinceNanos;
    }

    /** Call when a checkpoint of the head starts. */
    Amount clear() {
        Amount cleared = new Amount(nanos, bytes, sinceNanos);
        nanos = 0;
        bytes = 0;
        growthBytes = 0;
        return cleared;
    }

    /** Takes back what an abandoned checkpoint was to cover. */
    void owe(Amount amount) {
        add(amount.nanos, amount.bytes, amount.sinceNanos);
        if (amount.bytes > 0) sinceNanos = amount.sinceNanos;
    }

    /** Deltas are worth it until they add up to a third of a base. Each disk keeps them beside it, and a load reads them all. */
    boolean wantsBase(UsualDelta usual) {
        long expectedBytes = hasWrittenDelta ? expectedDeltaBytes : (long) (usual.share * baseBytes);
        // An early base would only write an import's rows twice.
        double share = growthBytes > expectedBytes ? 1 : 1 - headStart;
        return deltaBytes + expectedBytes >= (long) (share * baseBytes / 3);
    }

    /** @param rowBytes what the rows took in memory and in the spill file, when the checkpoint began */
    void wrote(boolean base, long checkpointBytes, long rowBytes, UsualDelta usual) {
        if (base) {
            if (baseBytes > 0) headStart = 0;
            mostRowBytes = rowBytes;
            baseBytes = checkpointBytes;
            deltaBytes = 0;
            // Decays, so that a partition that has cooled down tries a delta again.
            expectedDeltaBytes -= expectedDeltaBytes / 20;
            usual.share -= usual.share / 20;
        } else {
            // New rows replace nothing in the base. Another base would only put them on the disks twice.
            long newBytes = Math.clamp(rowBytes - mostRowBytes, 0, checkpointBytes);
            mostRowBytes = Math.max(mostRowBytes, rowBytes);
            baseBytes += newBytes;
            expectedDeltaBytes = checkpointBytes - newBytes;
            deltaBytes += expectedDeltaBytes;
            hasWrittenDelta = true;
            usual.share = Math.min(1, (double) expectedDeltaBytes / Math.max(1, baseBytes));
        }
    }
}
