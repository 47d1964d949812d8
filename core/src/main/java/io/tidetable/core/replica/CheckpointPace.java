package io.tidetable.core.replica;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.Backpressure;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.engine.Engine;
import java.time.Duration;
import java.util.List;

/**
 * Decides how fast this node's checkpoints go, as one share of the bulk rate, and when they give way. Updates wait for the
 * disk behind one, and a later one covers more lineage for the same bytes. So only a large repair, a debt far over its
 * limit, or a shortage of memory gets the full pace. They are <i>rushed</i> beyond it where input would otherwise have to wait.
 */
final class CheckpointPace {

    /** The replay debt, as a multiple of its limit, that gets the full pace. */
    private static final double FULL_PACE_PRESSURE = 3;

    /**
     * The pace starts to rise at the limit of the debt. While epochs are long it starts later, and later still while the disk is
     * slow. So a few such seconds add to the debt, and not to the delay of reads and updates. See journal/checkpoints-that-give-way.md.
     */
    private static final double PRESSURE_FOR_LONG_EPOCHS = 1.6;

    private static final double PRESSURE_FOR_A_SLOW_DISK = 2.3;

    /** Afterwards the added debt is paid gradually, or that would cause the same delays. */
    private static final double START_FALL_PER_SECOND = 0.08;

    /** Epochs are long if reads have been so many intervals old. At two they are stale. */
    private static final double LONG_INTERVALS = 1.3;

    /** From so much of the budget for lineage, bulk input waits. */
    private static final int BEHIND_PERCENT = 50;

    /** This is below the point at which events wait, so checkpoints do not slow down each time that some are let in. */
    private static final int RUSH_PERCENT = 75;

    private static final double UNLIMITED_BYTES_PER_SECOND = Long.MAX_VALUE;

    private static final double MIN_PACE = 1.0 / 32;
    private static final double MIN_REPAIR_PACE = 1.0 / 8;

    /** A repair keeps to the one pace that ends it in this time. */
    private static final double REPAIR_SECONDS = 60;

    /** The same, while a node that is stopping waits for the repair. It does not wait long. */
    private static final double HANDOVER_SECONDS = 10;

    /** A recovery and its backlog go first for this many stall limits. Then a stuck partition or overload holds nothing back. */
    private static final int GIVE_WAY_STALLS = 4;

    record Pace(int chunkBytes, double bytesPerSecond) {}

    private final Context context;
    private final ClusterState state;
    private final Tuning tuning;
    private final Lease lease;
    private final Replicas replicas;
    private double pressure;
    /** The pressure at which the pace starts to rise. */
    private double start = 1;

    private double leastForDebt = MIN_PACE;
    private double forDebt = MIN_PACE;
    private double forRepair;
    private boolean behind;
    private int lineagePercent;
    private boolean disksAreShort;
    private long seenNanos;
    private long calmNanos;
    private long watchedNanos;

    CheckpointPace(Context context, Lease lease, Replicas replicas) {
        this.context = context;
        this.lease = lease;
        this.replicas = replicas;
        state = context.state();
        tuning = context.tuning();
        calmNanos = context.now();
        watchedNanos = calmNanos;
        seenNanos = Lease.never(calmNanos);
    }

    /**
     * Call often. Debt that is inherited must not slow its own recovery, so the pace stands while checkpoints give way.
     *
     * @param writingAgeNanos the age of the oldest lineage that a checkpoint under way is to cover. It counts until that
     *     is recorded, or a large partition would be written at the least pace, however long overdue it was.
     * @param writingBytes the size of all such lineage
     */
    void watch(long writingAgeNanos, long writingBytes) {
        ReplayDebt.Total debt = replicas.totals().debt();
        lineagePercent = ReplayDebt.percentOfBudget(
                replicas.totals().unrecordedNanos(), debt.bytes() + writingBytes, tuning, state.intervalNanos());
        behind = lineagePercent >= BEHIND_PERCENT
                || debt.bytes() + writingBytes >= FULL_PACE_PRESSURE * tuning.lineageBytes()
                || debt.growthBytes() >= FULL_PACE_PRESSURE * debt.mostGrowthBytes(tuning);
        long now = context.now();
        if (calm()) calmNanos = now;
        start = Math.max(wantedStart(now), start - START_FALL_PER_SECOND * (now - watchedNanos) / 1e9);
        watchedNanos = now;
        if (givesWay()) return;
        if (now - seenNanos >= state.intervalNanos()) survey(debt, writingAgeNanos);
        double haste = Math.clamp((pressure - start) / (FULL_PACE_PRESSURE - start), 0, 1);
        forDebt = Math.max(leastForDebt, haste * haste);
    }

    private double wantedStart(long now) {
        if (context.syncTimes().areSlow(now)) return PRESSURE_FOR_A_SLOW_DISK;
        boolean isLong = now - lease.closedTimestampNanos() > LONG_INTERVALS * state.intervalNanos();
        return isLong ? PRESSURE_FOR_LONG_EPOCHS : 1;
    }

    private void survey(ReplayDebt.Total debt, long writingAgeNanos) {
        seenNanos = context.now();
        List<Replica> serving = replicas.serving();
        pressure = Math.max(debt.pressure(tuning), new ReplayDebt.Total(0, 0, writingAgeNanos, 0, 0).pressure(tuning));
        boolean needsReplacedJob = serving.stream().anyMatch(replica -> state.needsReplacedJob(replica.partition()));
        leastForDebt = needsReplacedJob ? MIN_REPAIR_PACE : MIN_PACE;

        long unrepaired = serving.stream()
                .filter(replica -> state.needsRepair(replica.partition()))
                .count();
        if (unrepaired == 0) {
            forRepair = 0;
            return;
        }
        Engine engine = context.ports().engine();
        long meanBytes = (engine.memoryBytes() + engine.coldRows().usage().bytes())
                / (serving.size() + replicas.standbys().size());
        boolean awaited =
                state.members().stream().anyMatch(member -> state.nodes().stopping(member.name()));
        double needed =
                unrepaired * meanBytes / (awaited ? HANDOVER_SECONDS : REPAIR_SECONDS) / tuning.bulkBytesPerSecond();
        forRepair = Math.clamp(Math.max(forRepair, needed), MIN_REPAIR_PACE, 1);
    }

    /** Whether epochs are on time, with no recovery under way. */
    boolean calm() {
        return calm(context, lease);
    }

    static boolean calm(Context context, Lease lease) {
        ClusterState state = context.state();
        return state.layout().settled() && context.now() - lease.closedTimestampNanos() < 2 * state.intervalNanos();
    }

    /** A full node stops the input, so there is no backlog being worked off to give way to. */
    boolean givesWay() {
        return !calm()
                && !isRushed()
                && !(context.memoryFull() && state.layout().settled())
                && context.now() - calmNanos
                        < GIVE_WAY_STALLS * tuning.stallAfter().toNanos();
    }

    /** Whether parts can wait for the end of an epoch, since the {@link Pacer} can make up for it within the bulk rate. */
    boolean patient() {
        return share() * Pacer.CATCH_UP_SPEED <= 1 && calm();
    }

    /** No epoch commits during a recovery, so no lineage is added, and the recovery goes first. */
    private boolean isRushed() {
        return (lineagePercent >= RUSH_PERCENT || disksAreShort)
                && state.layout().settled();
    }

    int lineagePercent() {
        return lineagePercent;
    }

    void follow(Backpressure backpressure) {
        disksAreShort = !backpressure.disks().isEmpty();
    }

    /** The age of lineage at which a checkpoint is due. A file of lineage is freed only once all its partitions have had one. */
    Duration mostAge() {
        return disksAreShort ? tuning.stallAfter() : tuning.checkpointAge();
    }

    /** The pace that parts which are already queued take on, in bytes a second. It is 0 unless a repair or input waits for them. */
    double least() {
        if (isRushed()) return UNLIMITED_BYTES_PER_SECOND;
        return givesWay() ? 0 : forRepair * tuning.bulkBytesPerSecond();
    }

    /** In bytes a second. A copy of a history goes to one disk, and a checkpoint to three. */
    double ofCopies() {
        return Math.min(1, ReplicaSet.SIZE * share()) * tuning.bulkBytesPerSecond();
    }

    Pace full() {
        return atShare(1);
    }

    Pace next() {
        return atShare(share());
    }

    /**
     * A checkpoint keeps the old version of each row that changes while it is written, which can double a partition's memory.
     * Only its end frees them. Input stops when memory is full, so a slow pace would then protect nothing.
     */
    boolean shortOfMemory() {
        return replicas.shortOfMemory();
    }

    /** Whether the disks keep so much lineage that even the full pace may not keep up with the input. */
    boolean isBehind() {
        return behind;
    }

    /** Repairs wait behind the checkpoints that are under way, so those take on their pace. */
    private double share() {
        if (shortOfMemory() || isRushed() || (behind && !givesWay())) return 1;
        return givesWay() ? forDebt : Math.max(forDebt, forRepair);
    }

    /**
     * A part is sent in one burst, which requests wait behind, so a slower pace has smaller parts as well as fewer. But each part
     * costs three syncs, so parts are no smaller than the bursts of lineage that each epoch sends anyway.
     */
    private Pace atShare(double share) {
        int forPace = (int) Math.ceil(tuning.chunkBytes() * Math.sqrt(share));
        int partBytes = Math.clamp(replicas.totals().epochBytes(), forPace, tuning.chunkBytes());
        return new Pace(partBytes, share * tuning.bulkBytesPerSecond());
    }
}
