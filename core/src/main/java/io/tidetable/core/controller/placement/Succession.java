package io.tidetable.core.controller.placement;

import io.tidetable.core.controller.health.StalledLinks;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the next replica sets for one record. Survivors keep their order and newcomers go last, since the first follower is the standby. */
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
        for (Member member : state.members()) if (!state.nodes().spares(member.name())) usable.add(member.name());
    }

    /** Whether the partition needs a new term at once. */
    boolean due(int partition) {
        ReplicaSet replicaSet = state.placement(partition).assigned();
        for (Peer peer : replicaSet.peers()) if (!survives(peer)) return true;
        return replicaSet.term() == 0;
    }

    private boolean survives(Peer peer) {
        return state.isMember(peer) && usable.contains(peer.name());
    }

    private boolean returns(TemporaryReplica temporaryReplica) {
        String absentee = temporaryReplica.absentee().name();
        return !state.nodes().fenced().contains(absentee) && !state.nodes().stopping(absentee);
    }

    List<String> replicaSet(int partition) {
        return replicaSet(partition, ReplicaSet.SIZE);
    }

    List<String> replicaSet(int partition, int copies) {
        if (placer == null) placer = new Placer(state, spread);
        Placement placement = state.placement(partition);
        placer.count(placement.assigned().names(), -1);
        List<String> replicaSet = kept(partition);
        String owner = owner(placement, replicaSet, placer);
        replicaSet.remove(owner);
        replicaSet.addFirst(owner);
        while (replicaSet.size() < copies) replicaSet.add(placer.follower(replicaSet));
        placer.count(replicaSet, 1);
        return replicaSet;
    }

    /** A node that has restarted or been fenced gets its place back, since its disk may well hold the history. */
    private List<String> kept(int partition) {
        List<Peer> old = state.placement(partition).assigned().peers();
        List<String> replicaSet = new ArrayList<>(ReplicaSet.SIZE);
        for (Peer peer : old) if (survives(peer)) replicaSet.add(peer.name());
        for (Peer peer : old) if (!state.isMember(peer) && usable.contains(peer.name())) replicaSet.add(peer.name());
        for (TemporaryReplica temporaryReplica : state.temporaryReplicas(partition)) {
            if (!returns(temporaryReplica)) continue;
            replicaSet.remove(temporaryReplica.temporaryReplica().name());
            replicaSet.add(temporaryReplica.absentee().name());
        }
        return replicaSet;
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
        List<String> inSync = new ArrayList<>(ReplicaSet.SIZE);
        for (Peer peer : placement.assigned().peers())
            if (survives(peer) && placement.inSync().contains(peer.name())) inSync.add(peer.name());
        if (inSync.contains(placement.transferTarget())) return placement.transferTarget();
        if (placement.assigned().peers().size() == 1) return kept.getFirst();
        Peer standby = placement.standby();
        if (standbys && survives(standby) && kept.contains(standby.name())) return standby.name();
        if (!inSync.isEmpty()) return placer.owner(inSync);
        // Whoever takes it starts from its disk. Loading lasts as long as the largest share, so those are evened out.
        return placer.owner(Stream.of(placement.inSync(), placement.active().names())
                .map(holders -> kept.stream().filter(holders::contains).toList())
                .filter(holders -> !holders.isEmpty())
                .findFirst()
                .orElse(kept));
    }
}
