package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import io.tidetable.core.state.StandIn;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the next trios for one record. Survivors keep their order and newcomers go last, since the first heir is the standby. */
final class Succession {
    private final ClusterState state;
    private final int spread;
    private final boolean standbys;
    private final StalledLinks stalledLinks;

    /** The names of the members that are not spared. */
    private final Set<String> usable = new HashSet<>();

    private @Nullable Placer placer;

    Succession(ClusterState state, int spread, boolean standbys, StalledLinks stalledLinks) {
        this.state = state;
        this.spread = spread;
        this.standbys = standbys;
        this.stalledLinks = stalledLinks;
        for (Member member : state.members()) if (!state.spares(member.name())) usable.add(member.name());
    }

    /** Whether the partition needs a new term at once. */
    boolean due(int partition) {
        Trio trio = state.placement(partition).assigned();
        for (Peer peer : trio.peers()) if (!survives(peer)) return true;
        return trio.term() == 0;
    }

    /** Whether a node that was passed over can have its place in the partition's trio back. */
    boolean owesPlace(int partition) {
        return state.standIns(partition).stream().anyMatch(this::returns);
    }

    private boolean survives(Peer peer) {
        return state.isMember(peer) && usable.contains(peer.name());
    }

    private boolean returns(StandIn standIn) {
        return !state.sidelined().contains(standIn.absentee().name());
    }

    List<String> trio(int partition) {
        if (placer == null) placer = new Placer(state, spread);
        Placement placement = state.placement(partition);
        placer.count(placement.assigned().names(), -1);
        List<String> trio = kept(partition);
        String owner = owner(placement, trio, placer);
        trio.remove(owner);
        trio.addFirst(owner);
        while (trio.size() < Trio.SIZE) trio.add(placer.heir(trio));
        placer.count(trio, 1);
        return trio;
    }

    /** A node that has restarted or been passed over gets its place back, since its disk may well hold the history. */
    private List<String> kept(int partition) {
        List<Peer> old = state.placement(partition).assigned().peers();
        List<String> trio = new ArrayList<>(Trio.SIZE);
        for (Peer peer : old) if (survives(peer)) trio.add(peer.name());
        for (Peer peer : old) if (!state.isMember(peer) && usable.contains(peer.name())) trio.add(peer.name());
        for (StandIn standIn : state.standIns(partition)) {
            if (!returns(standIn)) continue;
            trio.remove(standIn.standIn().name());
            trio.add(standIn.absentee().name());
        }
        return trio;
    }

    private String owner(Placement placement, List<String> kept, Placer placer) {
        if (kept.isEmpty())
            return placer.owner(state.members().stream().map(Member::name).toList());
        // No end of a broken link can be left out while all three tails are needed, but the third node reaches both.
        List<String> needed = state.neededForTail(placement);
        if (!needed.isEmpty()) {
            List<String> reaching = kept.stream()
                    .filter(node -> stalledLinks.reachesAll(node, needed, state))
                    .toList();
            if (reaching.size() == 1) return reaching.getFirst();
        }
        if (survives(placement.assigned().owner()))
            return placement.assigned().owner().name();
        List<String> whole = new ArrayList<>(Trio.SIZE);
        for (Peer peer : placement.assigned().peers())
            if (survives(peer) && placement.whole().contains(peer.name())) whole.add(peer.name());
        if (whole.contains(placement.successor())) return placement.successor();
        Peer standby = placement.standby();
        if (standbys && survives(standby) && kept.contains(standby.name())) return standby.name();
        if (!whole.isEmpty()) return placer.owner(whole);
        // Whoever takes it starts from its disk. Loading lasts as long as the largest share, so those are evened out.
        return placer.owner(Stream.of(placement.whole(), placement.active().names())
                .map(holders -> kept.stream().filter(holders::contains).toList())
                .filter(holders -> !holders.isEmpty())
                .findFirst()
                .orElse(kept));
    }
}
