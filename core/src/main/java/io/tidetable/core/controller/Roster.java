package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest heartbeat of each member. */
final class Roster {
    record Heard(ToController.Heartbeat heartbeat, long nanos) {}

    private final Office office;
    private final ClusterState state;
    private final Map<Peer, Heard> latest = new LinkedHashMap<>();
    private List<Peer> members = List.of();

    Roster(Office office) {
        this.office = office;
        state = office.state();
    }

    /** Call after each decision. */
    void follow() {
        List<Peer> now = state.members().stream().map(Member::peer).toList();
        if (now.equals(members)) return;
        members = now;
        latest.keySet().removeIf(peer -> !state.isMember(peer));
        office.ports().controlLog().candidates(members);
    }

    void heard(Peer from, ToController.Heartbeat heartbeat) {
        latest.put(from, new Heard(heartbeat, office.now()));
    }

    @Nullable
    Heard latest(Peer member) {
        return latest.get(member);
    }

    Map<Peer, ToController.Heartbeat> heartbeats() {
        return heartbeatsSince(Long.MIN_VALUE);
    }

    /** The latest heartbeat of each member that has sent one since that moment. */
    Map<Peer, ToController.Heartbeat> heartbeatsSince(long nanos) {
        Map<Peer, ToController.Heartbeat> heartbeats = new LinkedHashMap<>();
        latest.forEach((peer, heard) -> {
            if (heard.nanos >= nanos) heartbeats.put(peer, heard.heartbeat);
        });
        return heartbeats;
    }
}
