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
    private final Roster roster;
    private final Map<Peer, Long> sinceNanos = new HashMap<>();

    Reprieves(Office office, Roster roster) {
        this.office = office;
        this.roster = roster;
        state = office.state();
    }

    /** Ask about a member that would be expelled for its silence or a stall. The first time starts its reprieve. */
    boolean spare(Peer member) {
        sinceNanos.keySet().removeIf(peer -> !state.isMember(peer));
        // One in doubt is probably dead, and no partition gets a new owner until that is settled.
        if (roster.inDoubt(member) || !needed(member.name())) return false;
        long since = sinceNanos.computeIfAbsent(member, _ -> office.now());
        return office.now() - since
                < STALL_LIMITS * office.tuning().stallAfter().toNanos();
    }

    private boolean needed(String node) {
        return !state.layout().settled()
                && IntStream.range(0, state.partitions())
                        .mapToObj(state::placement)
                        .anyMatch(placement -> state.neededForTail(placement).contains(node));
    }
}
