package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Gives a new term to each partition whose trio has lost a member, and the first term to a new cluster's partitions. */
final class Planner {
    static final int LEAST_NODES = 5;

    private final ClusterState state;
    private final BrokenLinks brokenLinks;
    private final int spread;
    private final int founders;
    private final Set<String> awaited = new TreeSet<>();
    private long plannedFor = -1;

    /** @param founders how many members a new cluster waits for */
    Planner(ClusterState state, BrokenLinks brokenLinks, int spread, int founders) {
        this.brokenLinks = brokenLinks;
        this.state = state;
        this.spread = spread;
        this.founders = founders;
    }

    /** R13: the absent machines that some partition cannot do without. */
    Set<String> awaited() {
        return awaited;
    }

    List<Decision> repairs() {
        if (plannedFor == state.version()) return List.of();
        plannedFor = state.version();
        awaited.clear();
        if (state.layout().settled()) {
            brokenLinks.forget();
            return List.of();
        }
        boolean enough = state.members().size() >= (state.layout().owners().isEmpty() ? founders : Trio.SIZE);
        Seating seating = null;
        List<Decision> decisions = new ArrayList<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            Placement placement = state.placement(partition);
            List<String> absent = absent(placement);
            awaited.addAll(absent);
            boolean intact = placement.assigned().term() > 0
                    && placement.assigned().peers().stream().allMatch(state::isMember);
            if (intact || !absent.isEmpty() || !enough) continue;
            if (seating == null) seating = new Seating(state, spread);
            seating.count(placement.assigned().names(), -1);
            List<String> trio = trio(placement, seating);
            seating.count(trio, 1);
            decisions.add(new Decision.Assign(partition, trio));
        }
        return decisions;
    }

    private List<String> absent(Placement placement) {
        return state.neededForTail(placement).stream()
                .filter(name -> state.member(name) == null && !state.retired().contains(name))
                .toList();
    }

    private List<String> trio(Placement placement, Seating seating) {
        // A restarted node keeps its seat, since its disk may well hold the history. A sidelined one would only fail
        // again.
        List<String> trio = new ArrayList<>(placement.assigned().peers().stream()
                .filter(peer ->
                        state.isMember(peer) || (state.member(peer.name()) != null && !state.spares(peer.name())))
                .map(Peer::name)
                .toList());
        String owner = owner(placement, trio, seating);
        trio.remove(owner);
        trio.addFirst(owner);
        while (trio.size() < Trio.SIZE) trio.add(seating.heir(trio));
        return trio;
    }

    private String owner(Placement placement, List<String> seated, Seating seating) {
        if (seated.isEmpty())
            return seating.owner(state.members().stream().map(Member::name).toList());
        // No end of a broken link can be left out while all three tails are needed, but the third node reaches both.
        List<String> needed = state.neededForTail(placement);
        List<String> reaching = seated.stream()
                .filter(node -> brokenLinks.reachesAll(node, needed))
                .toList();
        if (reaching.size() == 1 && seated.size() > 1) return reaching.getFirst();
        if (state.isMember(placement.assigned().owner()))
            return placement.assigned().owner().name();
        List<String> whole = placement.assigned().peers().stream()
                .filter(state::isMember)
                .map(Peer::name)
                .filter(placement.whole()::contains)
                .toList();
        if (whole.contains(placement.successor())) return placement.successor();
        if (!whole.isEmpty()) return seating.owner(whole);
        // Whoever takes it starts from its disk. Loading lasts as long as the largest share, so those are evened out.
        return seating.owner(Stream.of(placement.whole(), placement.active().names())
                .map(holders -> seated.stream().filter(holders::contains).toList())
                .filter(holders -> !holders.isEmpty())
                .findFirst()
                .orElse(seated));
    }
}
