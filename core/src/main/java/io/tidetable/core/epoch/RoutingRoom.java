package io.tidetable.core.epoch;

import io.tidetable.core.port.Program;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Bounds the blocks that this node's read tasks have made and no epoch has consumed yet, for each owner that must keep them.
 * The size of the input says nothing of that: a job may make any number of records of an event, and send all to one owner.
 * Each owner gets an equal part of the quota, so that it holds no more than one quota from all nodes together.
 */
final class RoutingRoom {
    private static final int STEPS = 16;
    private static final int LONGEST_STEP_BYTES = 256 << 10;

    /** What one attempt takes of the room. It is with the attempt's worker, and afterwards with the protocol thread. */
    final class Claim implements Program.Room {
        private final Attempt attempt;
        private final boolean heavy;
        private long[] claimed = new long[held.length()];

        private Claim(Attempt attempt, boolean heavy) {
            this.attempt = attempt;
            this.heavy = heavy;
        }

        @Override
        public long stepBytes() {
            return Math.clamp(bytesPerOwner / STEPS, 1, LONGEST_STEP_BYTES);
        }

        @Override
        public boolean allowsMore(int events, long[] bytesByNode) {
            set(bytesByNode);
            return !isFull(heavy) || !attempt.canEndAfter(events);
        }

        /** Replaces the task's estimates with the sizes of its blocks. */
        void settle(List<byte[]> blocks) {
            set(blocks.stream().mapToLong(block -> block.length).toArray());
        }

        void release() {
            set(new long[claimed.length]);
        }

        private void set(long[] bytes) {
            for (int owner = 0; owner < bytes.length; owner++) held.addAndGet(owner, bytes[owner] - claimed[owner]);
            claimed = bytes;
        }
    }

    private final AtomicLongArray held;
    private volatile long bytesPerOwner;

    RoutingRoom(int owners, long quotaBytes) {
        held = new AtomicLongArray(owners);
        setQuota(quotaBytes);
    }

    void setQuota(long bytes) {
        bytesPerOwner = Math.ceilDiv(bytes, held.length());
    }

    /** @param heavy whether its stream has lately filled the room */
    Claim claim(Attempt attempt, boolean heavy) {
        return new Claim(attempt, heavy);
    }

    /** A heavy stream gets only half of the room, or it would keep the others out of every epoch. Any thread. */
    boolean isFull(boolean heavy) {
        long most = heavy ? Math.ceilDiv(bytesPerOwner, 2) : bytesPerOwner;
        for (int owner = 0; owner < held.length(); owner++) if (held.get(owner) >= most) return true;
        return false;
    }
}
