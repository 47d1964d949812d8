package io.tidetable.core.controller.placement;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A working count of which member is in how many replica sets, for choosing owners and followers. A failover waits for thousands of
 * these choices, in code that may never have run, so they are plain loops over arrays.
 */
final class Placer {
    private static final double STANDBY_TOLERANCE = 1.25;

    /** The members in a fixed order, which the arrays below share. Hashing mixes the failure domains, which often follow the names. */
    private final Member[] ring;

    private final Map<String, Integer> indexes = new HashMap<>();
    private final boolean[] fit;
    private final int[] owned;
    private final int[] places;

    /** By owner and then by node: in how many of that owner's replica sets the node is. */
    private final int[][] shared;

    /** The same, for the replica sets in which the node is the standby. */
    private final int[][] standbys;

    private final int spread;

    Placer(ClusterState state, int spread) {
        this.spread = spread;
        ring = state.members().stream()
                .sorted(Comparator.comparingLong(member -> hash(member.name())))
                .toArray(Member[]::new);
        fit = new boolean[ring.length];
        owned = new int[ring.length];
        places = new int[ring.length];
        shared = new int[ring.length][ring.length];
        standbys = new int[ring.length][ring.length];
        for (int node = 0; node < ring.length; node++) {
            indexes.put(ring[node].name(), node);
            fit[node] = state.nodes().fit(ring[node]);
        }
        for (int partition = 0; partition < state.partitions(); partition++) {
            List<Peer> replicaSet = state.placement(partition).assigned().peers();
            for (int place = 0; place < replicaSet.size(); place++)
                count(replicaSet.getFirst().name(), replicaSet.get(place).name(), place, 1);
        }
    }

    private static long hash(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(bytes, 0, bytes.length);
    }

    /** Adds or, with -1, takes away a replica set. */
    void count(List<String> replicaSet, int change) {
        for (int place = 0; place < replicaSet.size(); place++)
            count(replicaSet.getFirst(), replicaSet.get(place), place, change);
    }

    private void count(String ownerName, String name, int place, int change) {
        Integer owner = indexes.get(ownerName);
        Integer node = indexes.get(name);
        if (node == null) return;
        places[node] += change;
        if (place == 0) owned[node] += change;
        if (owner == null) return;
        shared[owner][node] += change;
        if (place == 1) standbys[owner][node] += change;
    }

    private int index(String member) {
        return Objects.requireNonNull(indexes.get(member));
    }

    int places(String member) {
        return places[index(member)];
    }

    Member member(String name) {
        return ring[index(name)];
    }

    /** Of these members, the fit one that owns the least for its weight. */
    String owner(Collection<String> candidates) {
        int best = -1;
        for (String candidate : candidates) {
            int node = index(candidate);
            if (best < 0 || (fit[node] != fit[best] ? fit[node] : ownedWithOneMore(node) < ownedWithOneMore(best)))
                best = node;
        }
        return ring[best].name();
    }

    private double ownedWithOneMore(int node) {
        return (owned[node] + 1) / ring[node].weight();
    }

    /**
     * One more follower for a replica set that has its owner: in a new failure domain if it can, from the owner's bounded set of
     * neighbours (so that messages batch), and the one that shares the least with the owner (so that recovery is wide).
     */
    String follower(List<String> replicaSet) {
        int owner = index(replicaSet.getFirst());
        int best = -1;
        int fewestFlaws = Integer.MAX_VALUE;
        for (int node = 0; node < ring.length; node++) {
            if (replicaSet.contains(ring[node].name())) continue;
            // Each flaw outweighs all that come after it.
            int flaws =
                    (fit[node] ? 0 : 4) + (sharesDomain(ring[node], replicaSet) ? 2 : 0) + (near(owner, node) ? 0 : 1);
            if (flaws > fewestFlaws || (flaws == fewestFlaws && !lighter(owner, node, best, replicaSet.size() == 1)))
                continue;
            best = node;
            fewestFlaws = flaws;
        }
        return ring[best].name();
    }

    private boolean lighter(int owner, int one, int other, boolean asStandby) {
        int order = asStandby ? Double.compare(standbyLoad(owner, one, 1), standbyLoad(owner, other, 1)) : 0;
        if (order == 0)
            order = Double.compare(
                    (shared[owner][one] + 1) / ring[one].weight(), (shared[owner][other] + 1) / ring[other].weight());
        return order != 0 ? order < 0 : places[one] / ring[one].weight() < places[other] / ring[other].weight();
    }

    /**
     * The replica set with its followers swapped, if that spreads the owner's standbys clearly better. They take over when it dies, so
     * a node with too many would then be overloaded. The replica set must not be counted.
     */
    List<String> withBetterStandby(List<String> replicaSet) {
        int owner = index(replicaSet.getFirst());
        boolean swap = standbyLoad(owner, index(replicaSet.get(1)), 0)
                >= STANDBY_TOLERANCE * standbyLoad(owner, index(replicaSet.get(2)), 1);
        return swap ? List.of(replicaSet.getFirst(), replicaSet.get(2), replicaSet.get(1)) : replicaSet;
    }

    private double standbyLoad(int owner, int follower, int more) {
        return (standbys[owner][follower] + more) / ring[follower].weight();
    }

    boolean near(String owner, String follower) {
        return near(index(owner), index(follower));
    }

    private boolean near(int owner, int follower) {
        int distance = Math.floorMod(follower - owner, ring.length);
        return distance <= (spread + 1) / 2 || ring.length - distance <= spread / 2;
    }

    boolean sharesDomain(Member member, List<String> others) {
        if (member.domain().isEmpty()) return false;
        for (String other : others) if (member(other).domain().equals(member.domain())) return true;
        return false;
    }
}
