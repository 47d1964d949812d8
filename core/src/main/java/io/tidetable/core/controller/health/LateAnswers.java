package io.tidetable.core.controller.health;

import io.tidetable.core.controller.health.Blame.Wait;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Measures {@link HealthSignal#ANSWERS} from what the members say of one another, so the controller is judged like any other node.
 *
 * <p>A node that is late because of its load would pass that load to its successor, so load excuses it. The time for which either
 * end's protocol thread was held up is taken off a wait, and a disk that is given more to write than most may be slower.
 */
final class LateAnswers {
    /** @param nanos by how much its answers are late, on average */
    record Verdict(long nanos, String reason) {}

    /** No disk is excused for writing this much in a check period. */
    private static final long FEW_BYTES = 4 << 20;

    /** A wait that is so many times shorter than its node's longest is noise beside that one. */
    private static final int NOISE_DIVISOR = 8;

    private final Map<Peer, ToController.Vitals> vitals;
    private final ToLongFunction<Peer> delayedNanos;
    private final ClusterState state;
    private final long periodNanos;

    /** @param delayedNanos for how much of a check period each node's protocol thread has lately been held up */
    LateAnswers(
            Map<Peer, ToController.Vitals> vitals,
            ToLongFunction<Peer> delayedNanos,
            ClusterState state,
            long periodNanos) {
        this.vitals = vitals;
        this.delayedNanos = delayedNanos;
        this.state = state;
        this.periodNanos = periodNanos;
    }

    /** @param suspicion keeps the blame for a slow link at one of its ends */
    Map<Peer, Verdict> judge(ToDoubleFunction<Peer> suspicion) {
        List<Wait> waits = waits();
        if (waits.isEmpty()) return Map.of();
        long[] written = vitals.values().stream()
                .mapToLong(each -> each.waited().writtenBytes())
                .sorted()
                .toArray();
        double usualBytes = (double) FEW_BYTES + written[written.length / 2];
        Map<Peer, Verdict> verdicts = new HashMap<>();
        Blame.assign(
                        waits,
                        Comparator.comparing(node -> state.nodes().spares(node.name())),
                        Comparator.comparingDouble(suspicion).thenComparing(node -> !node.equals(state.controller())))
                .forEach((node, blamed) -> {
                    ToController.Vitals own = vitals.get(node);
                    double load = own == null ? 1 : Math.max(1, own.waited().writtenBytes() / usualBytes);
                    verdicts.put(node, verdict(node, blamed, load));
                });
        return verdicts;
    }

    private List<Wait> waits() {
        List<Wait> waits = new ArrayList<>(0);
        Map<Peer, Long> longest = new HashMap<>();
        vitals.forEach((from, own) -> {
            for (ToController.Stall late : own.waited().late()) {
                if (!vitals.containsKey(late.peer())) continue;
                long nanos =
                        late.nanos() - excusedNanos(from) - (from.equals(late.peer()) ? 0 : excusedNanos(late.peer()));
                if (nanos <= 0) continue;
                waits.add(new Wait(from, late.peer(), nanos));
                longest.merge(from, nanos, Math::max);
                longest.merge(late.peer(), nanos, Math::max);
            }
        });
        waits.removeIf(wait -> NOISE_DIVISOR * wait.nanos()
                < Math.min(longest.getOrDefault(wait.from(), 0L), longest.getOrDefault(wait.to(), 0L)));
        return waits;
    }

    /** A thread that is held up for a share of the time delays that share of the answers, by the whole delay at most. */
    private long excusedNanos(Peer node) {
        long nanos = delayedNanos.applyAsLong(node);
        return (long) (nanos * Math.min(1, (double) nanos / periodNanos));
    }

    /**
     * It takes two witnesses, since one wait may be its other end's fault. A wait for the node's own disk has no other end. A node
     * that is spared asks nobody, so one witness keeps it out.
     */
    private Verdict verdict(Peer node, List<Wait> blamed, double load) {
        List<Wait> links = blamed.stream()
                .filter(wait -> !wait.from().equals(wait.to()))
                .sorted(Comparator.comparingLong(Wait::nanos).reversed())
                .toList();
        int witnesses = state.nodes().spares(node.name()) ? 1 : 2;
        long linkNanos = links.size() < witnesses ? 0 : links.get(witnesses - 1).nanos();
        long diskNanos = blamed.stream()
                .filter(wait -> wait.from().equals(wait.to()))
                .mapToLong(Wait::nanos)
                .sum();
        long nanos = (long) (Math.max(linkNanos, diskNanos) / (load * load));
        if (4 * diskNanos >= linkNanos) return new Verdict(nanos, "its disk is slow");
        List<String> peers = links.stream()
                .filter(wait -> NOISE_DIVISOR * wait.nanos() >= linkNanos)
                .map(wait -> wait.otherThan(node).name())
                .distinct()
                .toList();
        String what = peers.size() == 1 ? "its link with " + peers.getFirst() : "its network";
        return new Verdict(nanos, what + " is slow, or loses packets");
    }
}
