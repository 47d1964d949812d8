package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when this controller should let another voter lead. */
public final class Resignation {
    private static final Logger LOG = LoggerFactory.getLogger(Resignation.class);

    /** A node that has just started may take two stall limits over its handshakes, with whichever controller. */
    private static final int OUT_OF_REACH_STALLS = 3;

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private final long stallNanos;
    private final long leastTenureNanos;

    /** By name, since when other members have heard a node ask to join, while a recovery waits and this one hears no heartbeat. */
    private final Map<String, Long> unheardNanos = new HashMap<>();

    private boolean resigned;

    public Resignation(LeaderContext context, HeartbeatTracker tracker) {
        this.context = context;
        this.tracker = tracker;
        state = context.state();
        stallNanos = context.tuning().stallAfter().toNanos();
        // Each new controller starts the fenced nodes' probation again. So after a handover that has missed the fit
        // voters,
        // this one stays until that can end. Otherwise the lead might pass among unfit voters for good.
        boolean missed = staysUnfit(state.controller()) && staysUnfit(context.self());
        leastTenureNanos = (missed ? Fencing.PROBATION_STALLS + 1 : 1) * stallNanos;
    }

    private boolean staysUnfit(Peer node) {
        Member member = state.member(node.name());
        return member != null && !state.nodes().fit(member) && !state.nodes().stopping(node.name());
    }

    /** Call often, while no proposal is in flight. */
    public void consider(boolean betweenEpochs) {
        // The lead may go to another voter that is no better. If each passed it on at once, nothing would get done.
        if (resigned || context.sinceNanos() < leastTenureNanos || !(unfit(betweenEpochs) || outOfReach())) return;
        ControlLog controlLog = context.ports().controlLog();
        // One that is unfit would pass the lead on again, and each new controller aborts the epoch under way.
        List<String> followers = state.nodes().fitMembers().stream()
                .filter(member -> !member.peer().equals(context.self()))
                .map(Member::name)
                .filter(controlLog.voters()::contains)
                .toList();
        resigned = !followers.isEmpty();
        if (resigned) controlLog.resignFor(followers);
    }

    /** A draining node is about to be stopped, and a handover between epochs is far quicker than an election. A fenced one is slow at this too. */
    private boolean unfit(boolean betweenEpochs) {
        Member self = state.member(context.self().name());
        return self != null
                && !state.nodes().fit(self)
                && ((betweenEpochs && state.layout().settled())
                        || state.nodes().fenced().contains(self.name()));
    }

    /** A node that reaches the others but not this one cannot join, and a restart of all may need its update logs (R12). */
    private boolean outOfReach() {
        Set<String> joining = new HashSet<>();
        if (!state.layout().settled())
            tracker.heartbeats().values().forEach(heartbeat -> joining.addAll(heartbeat.joining()));
        joining.removeIf(this::heard);
        unheardNanos.keySet().retainAll(joining);
        for (String node : joining) {
            if (context.now() - unheardNanos.computeIfAbsent(node, _ -> context.now())
                    < OUT_OF_REACH_STALLS * stallNanos) continue;
            LOG.warn("handing over the lead: {} reaches other nodes, but not this one", node);
            return true;
        }
        return false;
    }

    private boolean heard(String node) {
        Member member = state.member(node);
        HeartbeatTracker.Heard heard = member == null ? null : tracker.latest(member.peer());
        return heard != null && context.now() - heard.nanos() < stallNanos;
    }
}
