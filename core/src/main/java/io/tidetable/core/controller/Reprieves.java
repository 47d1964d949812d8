package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Puts off the expulsion of a slow member that a recovery cannot do without (R12). The cluster would only wait for its next
 * incarnation, which starts the same work again. In the end it goes all the same, since a restart may free what is stuck.
 */
final class Reprieves {
    private static final int STALL_LIMITS = 5;

    private final Office office;
    private final ClusterState state;
    private final Detector detector;
    private final Map<Peer, Long> sinceNanos = new HashMap<>();
    private final Map<Peer, Long> neededNanos = new HashMap<>();

    Reprieves(Office office, Detector detector) {
        this.office = office;
        this.detector = detector;
        state = office.state();
    }

    /** One in doubt is probably dead, and no partition gets a new owner until that is settled. */
    boolean spareSilent(Peer member) {
        return detector.silentNanos(member) < lengthNanos() && !detector.inDoubt(member) && needed(member);
    }

    /** The first call for a member starts its time. */
    boolean spareStalled(Peer member) {
        sinceNanos.keySet().removeIf(peer -> !state.isMember(peer));
        if (needed(member)) neededNanos.put(member, office.now());
        // The recovery can end before the heartbeats that take back the complaints have come.
        neededNanos.values().removeIf(last -> office.now() - last > state.intervalNanos());
        if (detector.inDoubt(member) || !neededNanos.containsKey(member)) return false;
        return office.now() - sinceNanos.computeIfAbsent(member, _ -> office.now()) < lengthNanos();
    }

    private long lengthNanos() {
        return STALL_LIMITS * office.tuning().stallAfter().toNanos();
    }

    private boolean needed(Peer member) {
        return !state.layout().settled()
                && IntStream.range(0, state.partitions())
                        .mapToObj(state::placement)
                        .anyMatch(placement -> state.neededForTail(placement).contains(member.name()));
    }
}
