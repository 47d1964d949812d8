package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.member.Pulses;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the one node whose {@link Pulses pulse} has stopped in a cluster that is otherwise well, if a fence would cost less than the
 * wait. Any other silence is left to the {@link FailureDetector}, which is slower. See journal/quick-fence.md.
 */
public final class LoneSilence {
    public static final String REASON = HealthSignal.SILENCE.reason;

    private static final long PERIOD_NANOS = Pulses.PERIOD.toNanos();

    /** Heirs without a standby load this much in about the time that the fence saves. */
    private static final long MAX_LOAD_BYTES = 32 << 20;

    /** After so many slow failovers in a row, no node is fenced early for so many stall limits. One may have run in cold code. */
    private static final int MAX_SLOW_FAILOVERS = 2;

    private static final int REST_STALLS = 20;

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private final FailureDetector detector;
    private final Predicate<Peer> hasPlainSenders;

    /** When each report came: by the silent node, and then by its watcher. */
    private final Map<Peer, Map<Peer, Long>> reports = new HashMap<>();

    private int slowFailovers;
    private long restUntilNanos;

    /** @param hasPlainSenders whether that member has senders that would be slow to turn up at others */
    public LoneSilence(
            LeaderContext context,
            HeartbeatTracker tracker,
            FailureDetector detector,
            Predicate<Peer> hasPlainSenders) {
        this.context = context;
        this.tracker = tracker;
        this.detector = detector;
        this.hasPlainSenders = hasPlainSenders;
        state = context.state();
        restUntilNanos = context.now();
    }

    public void heard(Peer watcher, ToController.Silent silent) {
        forgetOldReports();
        reports.computeIfAbsent(silent.node(), _ -> new HashMap<>()).put(watcher, context.now());
    }

    /** Takes the time from a fence or a removal to the next commit. If that ends after the allowance, waiting would have been as good. */
    public void failedOver(long nanos) {
        boolean slow = Pulses.SILENT_PERIODS * PERIOD_NANOS + nanos
                > context.tuning().suspectAfter().toNanos();
        slowFailovers = slow ? slowFailovers + 1 : 0;
        restUntilNanos = context.now();
        if (slowFailovers >= MAX_SLOW_FAILOVERS)
            restUntilNanos += REST_STALLS * context.tuning().stallAfter().toNanos();
    }

    public boolean callsForFence(Peer member) {
        if (!reports.containsKey(member)) return false;
        forgetOldReports();
        return reports.getOrDefault(member, Map.of()).size() >= Pulses.WATCHERS
                && unheardNanos(member) >= (Pulses.SILENT_PERIODS - 1) * PERIOD_NANOS
                && detector.patience().isAlert()
                && detector.isWarm(member)
                && othersAreWell(member)
                && isCheap(member);
    }

    private void forgetOldReports() {
        long oldNanos = context.now() - 2 * PERIOD_NANOS;
        reports.values().forEach(byWatcher -> byWatcher.values().removeIf(nanos -> nanos < oldNanos));
        reports.values().removeIf(Map::isEmpty);
    }

    private long unheardNanos(Peer member) {
        HeartbeatTracker.Heard heard = tracker.latest(member);
        return heard == null ? Long.MAX_VALUE : context.now() - heard.nanos();
    }

    private boolean othersAreWell(Peer silent) {
        long lateNanos = context.tuning().heartbeatGapNanos(state.members().size()) + PERIOD_NANOS;
        return !silent.equals(context.self())
                && !detector.overloaded()
                && state.nodes().fenced().size() < state.members().size() / 3
                && state.participants().stream()
                        .map(Member::peer)
                        .allMatch(other -> other.equals(silent)
                                || (!reports.containsKey(other) && unheardNanos(other) < lateNanos));
    }

    /** An operator who has raised {@code suspect-after}, or keeps partitions on slow nodes, would rather wait. */
    private boolean isCheap(Peer member) {
        Tuning tuning = context.tuning();
        return tuning.suspectAfter().compareTo(Tuning.DEFAULTS.suspectAfter()) <= 0
                && tuning.balance()
                && tuning.standbys()
                && context.now() >= restUntilNanos
                && !state.layout().recovering()
                && bytesToLoad() <= MAX_LOAD_BYTES
                && !hasPlainSenders.test(member);
    }

    /** An estimate, which takes all partitions to be alike, and the standbys that are not built to be those of all owners alike. */
    private long bytesToLoad() {
        long bytes = 0;
        long unbuilt = 0;
        for (ToController.Heartbeat heartbeat : tracker.heartbeats().values()) {
            bytes += heartbeat.load().tables().stream()
                    .mapToLong(Status.TableSize::bytes)
                    .sum();
            unbuilt += heartbeat.vitals().unbuiltStandbys();
        }
        return bytes / state.partitions() * unbuilt / state.participants().size();
    }
}
