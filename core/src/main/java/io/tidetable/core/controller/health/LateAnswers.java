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
import java.util.function.Predicate;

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

    /** A wait that is so many times shorter than its node's measure is noise, and names no link. */
    private static final int NOISE_DIVISOR = 4;

    /** The two ends of a slow link look alike. These keep the blame at the end that has it, and otherwise off the controller. */
    private static final double SUSPECT_WEIGHT = 1.5;

    private static final double CONTROLLER_WEIGHT = 0.75;

    private final Map<Peer, ToController.Vitals> vitals;
    private final ClusterState state;

    LateAnswers(Map<Peer, ToController.Vitals> vitals, ClusterState state) {
        this.vitals = vitals;
        this.state = state;
    }

    /** @param suspected whether a node has lately been late */
    Map<Peer, Verdict> judge(Predicate<Peer> suspected) {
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
                        (wait, end) -> wait.nanos()
                                * (suspected.test(end)
                                        ? SUSPECT_WEIGHT
                                        : end.equals(state.controller()) ? CONTROLLER_WEIGHT : 1))
                .forEach((node, blamed) -> {
                    ToController.Vitals own = vitals.get(node);
                    double load = own == null ? 1 : Math.max(1, own.waited().writtenBytes() / usualBytes);
                    verdicts.put(node, verdict(node, blamed, load));
                });
        return verdicts;
    }

    private List<Wait> waits() {
        List<Wait> waits = new ArrayList<>(0);
        vitals.forEach((from, own) -> {
            for (ToController.Stall late : own.waited().late()) {
                ToController.Vitals other = vitals.get(late.peer());
                if (other == null) continue;
                long nanos = late.nanos() - own.waited().heldUpNanos();
                if (!from.equals(late.peer())) nanos -= other.waited().heldUpNanos();
                if (nanos > 0) waits.add(new Wait(from, late.peer(), nanos));
            }
        });
        return waits;
    }

    /**
     * It takes two witnesses, since one wait may be its other end's fault. A wait for the node's own disk has no other end. A node
     * that is spared asks nobody, so one witness keeps it out, if that one's wait stands well above the noise.
     */
    private Verdict verdict(Peer node, List<Wait> blamed, double load) {
        List<Wait> links = blamed.stream()
                .filter(wait -> !wait.from().equals(wait.to()))
                .sorted(Comparator.comparingLong(Wait::nanos).reversed())
                .toList();
        long linkNanos = links.size() < 2 ? 0 : links.get(1).nanos();
        if (state.nodes().spares(node.name()) && !links.isEmpty())
            linkNanos = Math.max(linkNanos, links.getFirst().nanos() / NOISE_DIVISOR);
        long leastNanos = linkNanos / NOISE_DIVISOR;
        long diskNanos = blamed.stream()
                .filter(wait -> wait.from().equals(wait.to()))
                .mapToLong(Wait::nanos)
                .sum();
        long nanos = (long) (Math.max(linkNanos, diskNanos) / (load * load));
        if (4 * diskNanos >= linkNanos) return new Verdict(nanos, "its disk is slow");
        List<String> peers = links.stream()
                .filter(wait -> wait.nanos() >= leastNanos)
                .map(wait -> wait.otherThan(node).name())
                .distinct()
                .toList();
        String what = peers.size() == 1 ? "its link with " + peers.getFirst() : "its network";
        return new Verdict(nanos, what + " is slow, or loses packets");
    }
}
