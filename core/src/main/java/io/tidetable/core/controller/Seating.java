package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A working count of who sits where, for choosing owners and heirs. */
final class Seating {

    private static final double STANDBY_TOLERANCE = 1.25;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final List<Member> ring;
    private final Map<String, Integer> ringIndex = new HashMap<>();
    private final Map<String, Integer> owned = new HashMap<>();
    private final Map<String, Integer> seats = new HashMap<>();
    private final Map<List<String>, Integer> shared = new HashMap<>();
    private final Map<List<String>, Integer> standbys = new HashMap<>();
    private final ClusterState state;
    private final int spread;

    Seating(ClusterState state, int spread) {
        this.state = state;
        this.spread = spread;
        state.members().forEach(member -> members.put(member.name(), member));
        // Hashing mixes the failure domains, which often follow the names.
        ring = members.values().stream()
                .sorted(Comparator.comparingLong(member -> hash(member.name())))
                .toList();
        for (int i = 0; i < ring.size(); i++) ringIndex.put(ring.get(i).name(), i);
        for (int partition = 0; partition < state.partitions(); partition++)
            count(state.placement(partition).assigned().names(), 1);
    }

    private static long hash(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(bytes, 0, bytes.length);
    }

    /** Adds or, with -1, takes away a trio. */
    void count(List<String> trio, int change) {
        if (trio.isEmpty()) return;
        owned.merge(trio.getFirst(), change, Integer::sum);
        standbys.merge(List.of(trio.getFirst(), trio.get(1)), change, Integer::sum);
        for (String node : trio) {
            seats.merge(node, change, Integer::sum);
            shared.merge(List.of(trio.getFirst(), node), change, Integer::sum);
        }
    }

    private int owned(String node) {
        return owned.getOrDefault(node, 0);
    }

    int seats(String node) {
        return seats.getOrDefault(node, 0);
    }

    Member member(String node) {
        return Objects.requireNonNull(members.get(node));
    }

    /** Of these members, the one that owns the least for its weight. */
    String owner(Collection<String> candidates) {
        return Collections.min(
                candidates,
                Comparator.comparing((String node) -> !state.fit(member(node)))
                        .thenComparingDouble(
                                node -> (owned(node) + 1) / member(node).weight()));
    }

    /**
     * One more heir for a trio that has its owner: in a new failure domain if it can, from the owner's bounded set of
     * neighbours (so that messages batch), and the one that shares the least with the owner (so that recovery is wide).
     */
    String heir(List<String> trio) {
        String owner = trio.getFirst();
        Comparator<Member> best = Comparator.comparing((Member member) -> !state.fit(member))
                .thenComparing(member -> sharesDomain(member, trio))
                .thenComparing(member -> !near(owner, member.name()))
                .thenComparingDouble(member -> trio.size() > 1 ? 0 : standbyLoad(owner, member.name(), 1))
                .thenComparingDouble(member ->
                        (shared.getOrDefault(List.of(owner, member.name()), 0) + 1) / member.weight())
                .thenComparingDouble(member -> seats(member.name()) / member.weight());
        return ring.stream()
                .filter(member -> !trio.contains(member.name()))
                .min(best)
                .orElseThrow()
                .name();
    }

    /**
     * The trio with its heirs swapped, if that spreads the owner's standbys clearly better. They take over when it dies, so
     * a node with too many would then be overloaded. The trio must not be counted.
     */
    List<String> withBetterStandby(List<String> trio) {
        String owner = trio.getFirst();
        boolean swap = standbyLoad(owner, trio.get(1), 0) >= STANDBY_TOLERANCE * standbyLoad(owner, trio.get(2), 1);
        return swap ? List.of(owner, trio.get(2), trio.get(1)) : trio;
    }

    private double standbyLoad(String owner, String heir, int more) {
        return (standbys.getOrDefault(List.of(owner, heir), 0) + more)
                / member(heir).weight();
    }

    boolean near(String owner, String heir) {
        int distance = Math.floorMod(ringIndex.getOrDefault(heir, 0) - ringIndex.getOrDefault(owner, 0), ring.size());
        return distance <= (spread + 1) / 2 || ring.size() - distance <= spread / 2;
    }

    boolean sharesDomain(Member member, List<String> others) {
        return !member.domain().isEmpty()
                && others.stream().anyMatch(other -> member(other).domain().equals(member.domain()));
    }
}
