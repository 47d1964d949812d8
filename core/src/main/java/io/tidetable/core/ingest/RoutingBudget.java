package io.tidetable.core.ingest;

import io.tidetable.core.spi.engine.Program;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the blocks that this node's read tasks have made and no epoch has consumed yet, for each owner that must keep them.
 * The size of the input says nothing of that: a job may make any number of records of an event, and send all to one owner.
 * Each owner gets an equal part of the quota, so that it holds about one quota from all nodes together.
 *
 * <p>A batch commits whole. So one task at a time may overdraw the room to finish its batch, and any other that finds it full
 * inside a batch gives up its work. So does one whose batch alone makes more than an epoch can take, and that is then a {@link LargeBatch}.
 */
final class RoutingBudget {
    private static final int STEPS = 16;
    private static final int MAX_STEP_BYTES = 256 << 10;

    /**
     * What one stream may take of the room. A heavy stream gets no more than it leaves free, or it would keep the others out of every
     * epoch. So one heavy stream gets half of the room, and many together get nearly all, as when all carry one hot key.
     */
    final class Share {
        private final boolean heavy;

        /** By owner, what a heavy stream's earlier attempts hold. */
        private final long[] taken = new long[held.length()];

        private Share(Iterable<Attempt> attempts, boolean heavy) {
            this.heavy = heavy;
            if (!heavy) return;
            for (Attempt attempt : attempts) {
                Claim claim = attempt.claim;
                for (int owner = 0; claim != null && owner < taken.length; owner++)
                    taken[owner] += claim.claimed[owner];
            }
        }

        /** Whether a task is worth starting. A heavy stream's would probably have to give up if the room is overdrawn already. */
        boolean takesTask() {
            return !isFull(new long[taken.length]) && !(heavy && overdrawn.get() != null);
        }

        Claim claim(Attempt attempt) {
            return new Claim(attempt, this);
        }

        /** Any thread. */
        private boolean isFull(long[] claimed) {
            for (int owner = 0; owner < taken.length; owner++)
                if (bytesPerOwner - held.get(owner) <= (heavy ? taken[owner] + claimed[owner] : 0)) return true;
            return false;
        }
    }

    /** What one attempt takes of the room. It is with the attempt's worker, and afterwards with the protocol thread. */
    final class Claim implements Program.Budget {
        private final Attempt attempt;
        private final Share share;
        private long[] claimed = new long[held.length()];
        private long claimedBytes;

        /** The batches that the task has begun, the count of events at their end, and what it had made before the last. */
        private int begun;

        private int begunEvents;
        private long bytesBeforeBatch;

        /** Whether the task has stopped inside a batch, so that its blocks are void. */
        boolean gaveUp;

        private boolean tooLarge;

        private Claim(Attempt attempt, Share share) {
            this.attempt = attempt;
            this.share = share;
        }

        @Override
        public long stepBytes() {
            return Math.clamp(bytesPerOwner / STEPS, 1, MAX_STEP_BYTES);
        }

        @Override
        public boolean allowsBatch(long[] bytesByNode) {
            set(bytesByNode);
            if (begunEvents < attempt.events && share.isFull(claimed)) return false;
            bytesBeforeBatch = claimedBytes;
            begunEvents += attempt.countOf(begun++);
            return true;
        }

        @Override
        public boolean allowsMore(long[] bytesByNode) {
            set(bytesByNode);
            tooLarge = claimedBytes - bytesBeforeBatch >= batchBytes;
            gaveUp = tooLarge
                    || (share.isFull(claimed)
                            && !equals(overdrawn.updateAndGet(first -> first == null ? this : first)));
            return !gaveUp;
        }

        /** The place among the attempt's batches of one that made more than an epoch can take. */
        OptionalInt tooLarge() {
            return tooLarge ? OptionalInt.of(begun - 1) : OptionalInt.empty();
        }

        /** Replaces the task's estimates with the sizes of its blocks. */
        void settle(List<byte[]> blocks) {
            set(blocks.stream().mapToLong(block -> block.length).toArray());
        }

        void release() {
            overdrawn.compareAndSet(this, null);
            set(new long[claimed.length]);
        }

        private void set(long[] bytes) {
            claimedBytes = 0;
            for (int owner = 0; owner < bytes.length; owner++) {
                held.addAndGet(owner, bytes[owner] - claimed[owner]);
                claimedBytes += bytes[owner];
            }
            claimed = bytes;
        }
    }

    private final AtomicLongArray held;
    private final AtomicReference<@Nullable Claim> overdrawn = new AtomicReference<>();
    private volatile long bytesPerOwner;
    private final long batchBytes;

    /** @param batchBytes the most that one batch may make */
    RoutingBudget(int owners, long quotaBytes, long batchBytes) {
        held = new AtomicLongArray(owners);
        this.batchBytes = batchBytes;
        setQuota(quotaBytes);
    }

    void setQuota(long bytes) {
        bytesPerOwner = Math.ceilDiv(bytes, held.length());
    }

    /** Takes room for an attempt that was routed for other owners, if all that each is to hold of it fits. */
    Optional<Claim> claimAll(Attempt attempt, long[] bytesByOwner) {
        for (int owner = 0; owner < bytesByOwner.length; owner++)
            if (held.get(owner) + bytesByOwner[owner] > bytesPerOwner) return Optional.empty();
        Claim claim = shareOf(List.of(), false).claim(attempt);
        claim.set(bytesByOwner);
        return Optional.of(claim);
    }

    /** @param heavy whether the stream with those attempts has lately filled the room */
    Share shareOf(Iterable<Attempt> attempts, boolean heavy) {
        return new Share(attempts, heavy);
    }
}
