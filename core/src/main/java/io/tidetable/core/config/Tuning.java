package io.tidetable.core.config;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Limits and timings. None of them decides what is right, so the simulator draws them from its seed.
 *
 * @param suspectAfter silence after which the controller fences a node
 * @param stallAfter how long a link or disk may make no progress, before its node is fenced;
 *     repairs give way to a recovery for four times as long
 * @param updateLinger the time between two group commits of a node that is short of processor time
 * @param exactBatches whether ticks always come a whole interval apart. That saves a tenth of the processor time, but reads turn
 *     stale after half as long a pause. Turn it on for a job that needs batches of one length. See journal/the-beat.md.
 * @param rangeBytes input gathered for one read task
 * @param epochBytes input that one node offers to one epoch
 * @param backlogBytes uncommitted input that one node holds before it pushes back
 * @param pendingUpdateBytes uncommitted updates that one node holds before it refuses more
 * @param keyLifetime for how long an update's key that a caller chose is remembered
 * @param readableEpochs committed epochs that stay readable, if each takes an interval
 * @param replayDebt processor time to replay one node, above which it checkpoints
 * @param checkpointAge the age of a partition's lineage, above which it is checkpointed
 * @param lineageBytes lineage of one node's own partitions, above which it checkpoints
 * @param chunkBytes the size of a checkpoint's parts and a scan's pages
 * @param bulkBytesPerSecond the most for one node's repairs and checkpoints
 * @param followerSpread over how many nodes one node's followers are spread
 * @param deputiesAbove the most members that the controller serves without deputies
 * @param standbys whether each partition's first follower keeps its rows in memory
 * @param balance whether the controller moves partitions for load and for slow nodes
 */
public record Tuning(
        Duration suspectAfter,
        Duration stallAfter,
        Duration updateLinger,
        boolean exactBatches,
        int rangeBytes,
        long epochBytes,
        long backlogBytes,
        long pendingUpdateBytes,
        Duration keyLifetime,
        int readableEpochs,
        Duration replayDebt,
        Duration checkpointAge,
        long lineageBytes,
        int chunkBytes,
        long bulkBytesPerSecond,
        int followerSpread,
        int deputiesAbove,
        boolean standbys,
        boolean balance) {
    public static final int MAX_READABLE_EPOCHS = 16;

    /** The cluster's state lists no more epochs than this. Two may commit in an interval. */
    public static final int MAX_RECENT_EPOCHS = 2 * MAX_READABLE_EPOCHS;

    public static final Tuning DEFAULTS = new Tuning(
            Duration.ofMillis(700),
            Duration.ofSeconds(3),
            Duration.ofMillis(6),
            false,
            2 << 20,
            48L << 20,
            128L << 20,
            64L << 20,
            Duration.ofSeconds(700),
            2,
            Duration.ofSeconds(8),
            Duration.ofMinutes(10),
            2L << 30,
            1 << 20,
            64L << 20,
            6,
            48,
            true,
            true);

    public Tuning withCheckpointAge(Duration age) {
        return new Tuning(
                suspectAfter,
                stallAfter,
                updateLinger,
                exactBatches,
                rangeBytes,
                epochBytes,
                backlogBytes,
                pendingUpdateBytes,
                keyLifetime,
                readableEpochs,
                replayDebt,
                age,
                lineageBytes,
                chunkBytes,
                bulkBytesPerSecond,
                followerSpread,
                deputiesAbove,
                standbys,
                balance);
    }

    /** How many epochs commit in that many intervals under a live load, while epochs are short. */
    public int epochsIn(int intervals) {
        return exactBatches ? intervals : 2 * intervals;
    }

    /** The time between two ticks under such a load. */
    public long beatNanos(long intervalNanos) {
        return intervalNanos / epochsIn(1);
    }

    /**
     * The most that one node may send or get in one round of an epoch. On its way to the disks a record is copied about six
     * times, and a message between nodes holds 512 MiB at most.
     */
    public long shuffleBytes() {
        return shuffleBytes(epochBytes);
    }

    /** How much of its read tasks' blocks a node keeps after sending them, so that they survive a change of owners. */
    public long keptBlockBytes() {
        return keptBlockBytes(epochBytes);
    }

    public static long keptBlockBytes(long epochBytes) {
        return epochBytes / 2;
    }

    public static long shuffleBytes(long epochBytes) {
        return Math.min(epochBytes, 96L << 20) * 8 / 3;
    }

    /** For how many intervals a caller's own request key is remembered. */
    public long keyEpochs(long intervalNanos) {
        return Math.ceilDiv(keyLifetime.toNanos(), intervalNanos);
    }

    /** The longest time between a member's heartbeats. It grows with the cluster, since the controller must hear them all. By default it ends at half an interval. */
    public long heartbeatGapNanos(int members) {
        long millis = Math.clamp(Math.min(suspectAfter.toMillis() * 5 / 14, members * 3L), 100, 300);
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    /** Nodes try their disks once in a round, and the controller judges once in a round who is late. */
    public long roundNanos() {
        return stallAfter.toNanos() / 3;
    }
}
