package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.health.FailureDetector;
import io.tidetable.core.controller.health.HealthSignal;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which of the nodes that are slow but alive may be fenced now. A failover gives the other nodes rows to load, history to
 * copy and code to compile, and that makes some of them look slow. Fencing those would start the next failover. So after one node's
 * failover, no other node is fenced for slowness until that work is over. See journal/one-fault-one-fence.md.
 *
 * <p>Nodes that have stopped are not subject to this budget, since no epoch commits until they are fenced.
 */
final class FenceBudget {
    /** @param severity how many times its limit it shows of the sign for which it is suspect */
    record Suspect(Peer peer, FailureDetector.Score score, double severity) {}

    private record Suspicion(long sinceNanos, long lastNanos) {}

    /** A failover's work may slow the other nodes for so many stall limits. */
    private static final int AFTERMATH_STALLS = 10;

    /** Starvation shows that other programs have taken the cores. A failover can feign that only while its loads run. */
    private static final int STARVED_AFTERMATH_STALLS = 3;

    /** A score wavers, so a suspicion ends only after so many stall limits without it. */
    private static final int GAP_STALLS = 2;

    /** One failover takes one slow node, or one for so many members. */
    private static final int MEMBERS_PER_FENCE = 50;

    /** No slow node is fenced while so many nodes are out, or one for so many members. The rest are needed for the load. */
    private static final int FEW_OUT = 2;

    private static final int MEMBERS_PER_NODE_OUT = 10;

    private final long stallNanos;

    /** When each node was last fenced or removed. */
    private final Map<String, Long> failoverNanos;

    /** When each node was last fenced for slowness. */
    private final Map<String, Long> spentNanos;

    private final Map<Peer, Suspicion> suspicions = new HashMap<>();
    private List<Member> members = List.of();
    private Set<String> fenced = Set.of();

    /** @param fencedNanos when earlier controllers last fenced each node */
    FenceBudget(long stallNanos, Map<String, Long> fencedNanos) {
        this.stallNanos = stallNanos;
        failoverNanos = new HashMap<>(fencedNanos);
        spentNanos = new HashMap<>(fencedNanos);
    }

    /** Call before each {@link #allow}. The first call only shows how things stand. */
    void follow(Collection<Member> membersNow, Set<String> fencedNow, long now) {
        List<Member> before = members;
        members = List.copyOf(membersNow);
        if (!members.equals(before)) {
            Set<Peer> peers = members.stream().map(Member::peer).collect(Collectors.toSet());
            for (Member member : before) {
                // These two had no partitions left to fail over.
                if (member.draining() || fenced.contains(member.name())) continue;
                if (!peers.contains(member.peer())) failoverNanos.put(member.name(), now);
            }
        }
        for (String node : fencedNow) if (!before.isEmpty() && !fenced.contains(node)) failoverNanos.put(node, now);
        fenced = Set.copyOf(fencedNow);
        failoverNanos.values().removeIf(nanos -> now - nanos >= AFTERMATH_STALLS * stallNanos);
        spentNanos.values().removeIf(nanos -> now - nanos >= AFTERMATH_STALLS * stallNanos);
    }

    /**
     * Returns those that may be fenced now, the worst first.
     *
     * @param leaving the members about which the same record decides already
     */
    List<Suspect> allow(List<Suspect> suspects, Set<Peer> leaving, long now) {
        suspicions.values().removeIf(suspicion -> now - suspicion.lastNanos > GAP_STALLS * stallNanos);
        for (Suspect suspect : suspects)
            suspicions.merge(suspect.peer, new Suspicion(now, now), (old, _) -> new Suspicion(old.sinceNanos, now));
        if (suspects.isEmpty() || !leaving.isEmpty()) return List.of();
        long out = members.stream()
                .filter(member -> fenced.contains(member.name()))
                .count();
        long room = Math.max(FEW_OUT, members.size() / MEMBERS_PER_NODE_OUT) - out;
        return suspects.stream()
                .filter(suspect -> isDue(suspect, now))
                .sorted(Comparator.comparing(FenceBudget::isStarved)
                        .thenComparingDouble(Suspect::severity)
                        .reversed())
                .limit(Math.clamp(room, 0, Math.max(1, members.size() / MEMBERS_PER_FENCE)))
                .toList();
    }

    /** The node is being fenced for slowness. */
    void spend(String node, long now) {
        spentNanos.put(node, now);
    }

    /** Where nodes keep dying there is always a recent failover, so slowness that has outlasted a whole aftermath counts too. */
    private boolean isDue(Suspect suspect, long now) {
        long aftermathNanos = (isStarved(suspect) ? STARVED_AFTERMATH_STALLS : AFTERMATH_STALLS) * stallNanos;
        boolean lasting = now - Objects.requireNonNull(suspicions.get(suspect.peer)).sinceNanos >= aftermathNanos;
        return (lasting ? spentNanos : failoverNanos)
                .entrySet().stream()
                        .filter(failover -> !failover.getKey().equals(suspect.peer.name()))
                        .allMatch(failover -> now - failover.getValue() >= aftermathNanos);
    }

    private static boolean isStarved(Suspect suspect) {
        return suspect.score.signal() == HealthSignal.STARVATION;
    }
}
