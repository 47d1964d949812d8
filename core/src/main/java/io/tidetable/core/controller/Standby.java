package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Has the heirs of an owner that is silent or late load its partitions, while the controller makes sure of it. If it is
 * then expelled or sidelined they are ready. If not, they drop what they have loaded, and nothing has moved.
 */
final class Standby {
    /** A wider silence is more likely the network's fault, or this node's own. */
    private static final int MOST_SILENT = 2;

    /** Warm-ups hold back checkpoints, so an owner that is late now and then has shadows for only a part of the time. */
    private static final int SHADOW_INTERVALS = 20;

    private static final Duration SHADOW_PERIOD = Duration.ofMinutes(1);

    /** A compiler or a collector makes a node late for a few epochs, and sidelining would move all its partitions twice. */
    private static final int GRACE_INTERVALS = 5;

    private final Office office;
    private final ClusterState state;
    private final Detector detector;
    private final Map<Integer, String> successors = new TreeMap<>();
    private final Map<Peer, Long> shadowedNanos = new LinkedHashMap<>();
    private List<Peer> covered = List.of();

    Standby(Office office, Detector detector) {
        this.office = office;
        this.detector = detector;
        state = office.state();
    }

    void shadow(Peer lateOwner) {
        shadowedNanos.putIfAbsent(lateOwner, office.now());
    }

    /** Whether the owner has lately had shadows, and time to recover since they began. */
    boolean warned(Peer owner) {
        Long since = shadowedNanos.get(owner);
        return since != null && office.now() - since > GRACE_INTERVALS * state.intervalNanos();
    }

    boolean active() {
        return !successors.isEmpty();
    }

    /** Whether the partition's warm-up is only a precaution, and must not end in a move. */
    boolean holds(int partition) {
        return successors.containsKey(partition);
    }

    /** Call only while no repair is due. What it returns must be proposed at once. */
    List<Decision> changes() {
        List<Peer> doubted = doubted();
        if (doubted.equals(covered)) return List.of();
        List<Decision> decisions = callOff(doubted);
        if (!covered.containsAll(doubted) && state.layout().settled()) decisions.addAll(callUp(doubted));
        covered = doubted;
        return decisions;
    }

    private List<Peer> doubted() {
        long now = office.now();
        List<Peer> silent = detector.fallenSilent();
        List<Peer> doubted = new ArrayList<>(silent.size() <= MOST_SILENT ? silent : List.of());
        shadowedNanos.values().removeIf(since -> now - since > SHADOW_PERIOD.toNanos());
        shadowedNanos.forEach((owner, since) -> {
            if (now - since < SHADOW_INTERVALS * state.intervalNanos()) doubted.add(owner);
        });
        doubted.removeIf(owner -> !state.isMember(owner) || !fit(owner));
        return doubted;
    }

    /** A new term has ended a warm-up by itself, and the balancer finishes those of an owner that is to give up its partitions. */
    private List<Decision> callOff(List<Peer> doubted) {
        List<Decision> decisions = new ArrayList<>();
        successors.entrySet().removeIf(entry -> {
            Placement placement = state.placement(entry.getKey());
            Peer owner = placement.assigned().owner();
            if (!placement.successor().equals(entry.getValue()) || !fit(owner)) return true;
            if (doubted.contains(owner)) return false;
            decisions.add(new Decision.Groom(entry.getKey(), ""));
            return true;
        });
        return decisions;
    }

    private List<Decision> callUp(List<Peer> doubted) {
        Seating seating = new Seating(state, office.tuning().heirSpread());
        List<Decision> grooms = new ArrayList<>();
        for (int partition = 0; partition < state.partitions(); partition++) {
            Placement placement = state.placement(partition);
            Peer owner = placement.assigned().owner();
            if (placement.hasSuccessor() || !doubted.contains(owner)) continue;
            List<String> heirs = placement.assigned().peers().stream()
                    .filter(peer -> !doubted.contains(peer) && fit(peer))
                    .map(Peer::name)
                    .filter(placement.whole()::contains)
                    .toList();
            if (heirs.isEmpty()) continue;
            String heir = seating.owner(heirs);
            seating.count(List.of(heir), 1);
            successors.put(partition, heir);
            grooms.add(new Decision.Groom(partition, heir));
            if (!detector.fallenSilent().contains(owner)) office.tally().shadowsStarted++;
        }
        return grooms;
    }

    private boolean fit(Peer peer) {
        Member member = state.member(peer.name());
        return member != null && state.fit(member);
    }
}
