package io.tidetable.core.replica;

import io.tidetable.core.config.Tuning;
import java.util.List;

/** The lineage that a partition's checkpoints do not cover, and what those checkpoints have cost. */
final class ReplayDebt {
    record Amount(long nanos, long bytes, long sinceNanos) {
        static final Amount NONE = new Amount(0, 0, 0);
    }

    /** The debt of several partitions. */
    record Total(long nanos, long bytes, long oldestNanos) {
        /** As a multiple of the limit that it exceeds most. */
        double pressure(Tuning tuning) {
            double ofTime = (double) nanos / Math.max(1, tuning.replayDebt().toNanos());
            double ofAge =
                    (double) oldestNanos / Math.max(1, tuning.checkpointAge().toNanos());
            return Math.max(Math.max(ofTime, ofAge), (double) bytes / tuning.lineageBytes());
        }
    }

    private long nanos;
    private long bytes;
    private long sinceNanos;
    private long checkpointed;
    private long baseBytes;
    private long deltaBytes;
    private long expectedDeltaBytes;
    private long mostRowBytes;

    static Total total(List<Replica> replicas, long now) {
        long nanos = 0;
        long bytes = 0;
        long oldestNanos = 0;
        for (Replica replica : replicas) {
            nanos += replica.debt.nanos;
            bytes += replica.debt.bytes;
            oldestNanos = Math.max(oldestNanos, replica.debt.ageNanos(now));
        }
        return new Total(nanos, bytes, oldestNanos);
    }

    void add(long busyNanos, long lineageBytes, long now) {
        if (bytes == 0) sinceNanos = now;
        nanos += busyNanos;
        bytes += lineageBytes;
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
        return cleared;
    }

    /** Takes back what an abandoned checkpoint was to cover. */
    void owe(Amount amount) {
        add(amount.nanos, amount.bytes, amount.sinceNanos);
        if (amount.bytes > 0) sinceNanos = amount.sinceNanos;
    }

    /** Deltas are worth it until they add up to most of a base, which recovery would then load twice over. */
    boolean wantsBase() {
        return deltaBytes + expectedDeltaBytes >= baseBytes * 2 / 3;
    }

    /** @param rowBytes what the rows took in memory and in the spill file, when the checkpoint began */
    void wrote(boolean base, long checkpointBytes, long rowBytes) {
        if (base) {
            mostRowBytes = rowBytes;
            baseBytes = checkpointBytes;
            deltaBytes = 0;
            // Decays, so that a partition that has cooled down tries a delta again.
            expectedDeltaBytes -= expectedDeltaBytes / 20;
        } else {
            // New rows replace nothing in the base. Another base would only put them on the disks twice.
            long newBytes = Math.clamp(rowBytes - mostRowBytes, 0, checkpointBytes);
            mostRowBytes = Math.max(mostRowBytes, rowBytes);
            baseBytes += newBytes;
            expectedDeltaBytes = checkpointBytes - newBytes;
            deltaBytes += expectedDeltaBytes;
        }
    }
}
