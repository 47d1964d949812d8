package io.tidetable.core.history;

import io.tidetable.core.Tuning;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.state.ClusterState;
import java.util.List;

/**
 * Decides how fast checkpoints go, and when they give way. Updates wait for the disk behind one, and a later one covers
 * more lineage for the same bytes. So only a large repair, or a debt far over its limit, gets the full pace.
 */
final class CheckpointPace {
    private static final double PATIENT_PRESSURE = 2;
    private static final double FULL_PACE_PRESSURE = 3;
    private static final double LEAST_PACE = 1.0 / 32;
    private static final double LEAST_REPAIR_PACE = 1.0 / 8;
    /** A repair goes at the pace that would end it in this time. In a large cluster each node's share is small. */
    private static final double REPAIR_SECONDS = 20;
    /** A part is sent in one burst, which requests wait behind. So a slower pace has smaller parts, down to this share. */
    private static final double LEAST_CHUNK = 1.0 / 8;

    /** A recovery and its backlog go first for this many stall limits. Then a stuck partition or overload holds nothing back. */
    private static final int GIVE_WAY_STALLS = 4;

    record Pace(int chunkBytes, double bytesPerSecond) {
        long nanos(long bytes) {
            return (long) (1e9 * bytes / bytesPerSecond);
        }
    }

    /**
     * @param pressure the replay debt, as a multiple of its limit
     * @param unrepaired the share of this node's partitions that are short of copies
     */
    private record Need(double pressure, double unrepaired, long seenNanos) {}

    private final Context context;
    private final ClusterState state;
    private final Tuning tuning;
    private final Lease lease;
    private final Replicas replicas;
    private Need need;
    private long calmNanos;

    CheckpointPace(Context context, Lease lease, Replicas replicas) {
        this.context = context;
        this.lease = lease;
        this.replicas = replicas;
        state = context.state();
        tuning = context.tuning();
        calmNanos = context.now();
        need = new Need(0, 0, Lease.never(calmNanos));
    }

    /** Call often, so that it knows when the calm ended. */
    void watch() {
        if (calm()) calmNanos = context.now();
    }

    /** Whether epochs are on time, with no recovery under way. */
    boolean calm() {
        return calm(context, lease);
    }

    static boolean calm(Context context, Lease lease) {
        ClusterState state = context.state();
        return state.layout().settled() && context.now() - lease.horizonNanos() < 2 * state.intervalNanos();
    }

    boolean givesWay() {
        return !calm()
                && context.now() - calmNanos
                        < GIVE_WAY_STALLS * tuning.stallAfter().toNanos();
    }

    /** Whether a checkpoint that repairs nothing can wait for the end of an epoch. */
    boolean patient() {
        return need().pressure < PATIENT_PRESSURE && calm();
    }

    Pace full() {
        return atShare(1);
    }

    /** Repairs wait behind the checkpoints that are under way, so those take on their pace. */
    Pace next(boolean repairs) {
        Need now = need();
        double haste = Math.clamp((now.pressure - 1) / (FULL_PACE_PRESSURE - 1), 0, 1);
        double forDebt = Math.max(LEAST_PACE, haste * haste);
        if (!repairs && (now.unrepaired == 0 || givesWay())) return atShare(forDebt);
        double unrepairedBytes = now.unrepaired * context.ports().engine().memoryBytes();
        double forRepair = unrepairedBytes / REPAIR_SECONDS / tuning.bulkBytesPerSecond();
        return atShare(Math.clamp(Math.max(forRepair, forDebt), LEAST_REPAIR_PACE, 1));
    }

    private Pace atShare(double share) {
        return new Pace(
                (int) Math.ceil(tuning.chunkBytes() * Math.clamp(2 * share, LEAST_CHUNK, 1)),
                share * tuning.bulkBytesPerSecond());
    }

    /** Looked at each interval, since a large partition takes minutes. Debt that is inherited must not slow its own recovery. */
    private Need need() {
        long now = context.now();
        if (now - need.seenNanos < state.intervalNanos() || givesWay()) return need;
        List<Replica> serving = replicas.serving();
        long unrepaired = serving.stream()
                .filter(replica -> state.needsRepair(replica.partition()))
                .count();
        need = new Need(
                ReplayDebt.total(serving, now).pressure(tuning),
                (double) unrepaired / Math.max(1, serving.size()),
                now);
        return need;
    }
}
