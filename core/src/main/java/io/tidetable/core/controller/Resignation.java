package io.tidetable.core.controller;

import io.tidetable.core.port.ControlLog;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when this controller should let another voter lead. */
final class Resignation {
    private static final Logger LOG = LoggerFactory.getLogger(Resignation.class);

    /** A node that has just started may take two stall limits over its handshakes, with whichever controller. */
    private static final int OUT_OF_REACH_STALLS = 3;

    private final LeaderContext context;
    private final ClusterState state;
    private final Roster roster;
    private final long stallNanos;

    /** By name, since when other members have heard a node ask to join, while a recovery waits and this one hears no heartbeat. */
    private final Map<String, Long> unheardNanos = new HashMap<>();

    private boolean resigned;

    Resignation(LeaderContext context, Roster roster) {
        this.context = context;
        this.roster = roster;
        state = context.state();
        stallNanos = context.tuning().stallAfter().toNanos();
    }

    /** Call often, while no proposal is in flight. */
    void consider(boolean betweenEpochs) {
        // The lead may go to another voter that is no better. If each passed it on at once, nothing would get done.
        if (resigned || context.sinceNanos() < stallNanos || !(unfit(betweenEpochs) || outOfReach())) return;
        ControlLog controlLog = context.ports().controlLog();
        // One that is unfit would pass the lead on again, and each new controller aborts the epoch under way.
        List<String> heirs = state.fitMembers().stream()
                .filter(member -> !member.peer().equals(context.self()))
                .map(Member::name)
                .filter(controlLog.voters()::contains)
                .toList();
        resigned = !heirs.isEmpty();
        if (resigned) controlLog.resignFor(heirs);
    }

    /** A draining node is about to be stopped, and a handover between epochs is far quicker than an election. A sidelined one is slow at this too. */
    private boolean unfit(boolean betweenEpochs) {
        Member self = state.member(context.self().name());
        return self != null
                && !state.fit(self)
                && ((betweenEpochs && state.layout().settled())
                        || state.sidelined().contains(self.name()));
    }

    /** A node that reaches the others but not this one cannot join, and a restart of all may need its update logs (R12). */
    private boolean outOfReach() {
        Set<String> knocking = new HashSet<>();
        if (!state.layout().settled())
            roster.heartbeats().values().forEach(heartbeat -> knocking.addAll(heartbeat.knocking()));
        knocking.removeIf(this::heard);
        unheardNanos.keySet().retainAll(knocking);
        for (String node : knocking) {
            if (context.now() - unheardNanos.computeIfAbsent(node, _ -> context.now())
                    < OUT_OF_REACH_STALLS * stallNanos) continue;
            LOG.warn("handing over the lead: {} reaches other nodes, but not this one", node);
            return true;
        }
        return false;
    }

    private boolean heard(String node) {
        Member member = state.member(node);
        Roster.Heard heard = member == null ? null : roster.latest(member.peer());
        return heard != null && context.now() - heard.nanos() < stallNanos;
    }
}
