package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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
    private final Hearing hearing;
    private final long stallNanos;

    /** By name, since when other members have heard a node ask to join, while this one hears no heartbeat. */
    private final Map<String, Long> unheardNanos = new HashMap<>();

    private boolean resigned;
    private long restUntilNanos;
    private long fitNanos;

    public Resignation(LeaderContext context, HeartbeatTracker tracker, Hearing hearing) {
        this.hearing = hearing;
        this.context = context;
        this.tracker = tracker;
        state = context.state();
        stallNanos = context.tuning().stallAfter().toNanos();
        restUntilNanos = context.now();
        fitNanos = context.now();
    }

    /** @param proposing whether a proposal is in flight, which a handover would void */
    public void consider(boolean proposing, boolean betweenEpochs) {
        // The lead may go to another voter that is no better. If each passed it on at once, nothing would get done.
        boolean hangs = diskHangs();
        if (resigned || context.sinceNanos() < (hangs ? context.tuning().roundNanos() : stallNanos)) return;
        if (proposing && !hangs) return;
        Optional<String> unheard = hangs ? Optional.empty() : outOfReach();
        Optional<String> trouble = hangs
                ? Optional.of("this node's disk has stalled")
                : unheard.map(node -> node + " reaches other nodes, but not this one");
        if (trouble.isEmpty() && !unfit(betweenEpochs)) return;
        List<String> followers = successors()
                .filter(member -> unheard.isEmpty() || !state.layout().settled() || hears(member, unheard.get()))
                .map(Member::name)
                .toList();
        resigned = !followers.isEmpty();
        if (!resigned) return;
        trouble.ifPresent(why -> LOG.warn("handing over the lead: {}", why));
        if (betweenEpochs) restUntilNanos = context.now() + state.intervalNanos();
        context.ports().controlLog().resignFor(followers);
    }

    /** One that is unfit would pass the lead on again, and each new controller aborts the epoch under way. */
    private Stream<Member> successors() {
        List<String> voters = context.ports().controlLog().voters();
        return state.nodes().fitMembers().stream()
                .filter(member -> !member.peer().equals(context.self()) && voters.contains(member.name()));
    }

    /** Whether the lead is being handed over between two epochs. The successor would abort an epoch that opened now. */
    public boolean isUnderWay() {
        return context.now() - restUntilNanos < 0;
    }

    /** A draining node is about to be stopped, and a handover between epochs is far quicker than an election. A fenced one is slow at this too. */
    private boolean unfit(boolean betweenEpochs) {
        Member self = state.member(context.self().name());
        if (self == null || state.nodes().fit(self)) {
            fitNanos = context.now();
            return false;
        }
        // Its producers move first. A new controller that finds them between two nodes makes no read fresh.
        boolean producersMoved = context.now() - fitNanos > 2 * state.intervalNanos();
        return (betweenEpochs && state.layout().settled() && producersMoved)
                || state.nodes().fenced().contains(self.name());
    }

    /**
     * This node could not record its own fencing, so it hands over long before that is due. That costs little if the disk
     * recovers. Disks that hang together have a common cause, which a handover would not escape.
     */
    private boolean diskHangs() {
        long limitNanos = context.tuning().roundNanos();
        HeartbeatTracker.Heard own = tracker.latest(context.self());
        if (own == null || own.heartbeat().vitals().diskWaitNanos() < limitNanos) return false;
        long hanging = tracker.heartbeats().values().stream()
                .filter(heartbeat -> heartbeat.vitals().diskWaitNanos() > limitNanos / 4)
                .count();
        return hanging == 1;
    }

    /**
     * A node that reaches the others but not this one, and so cannot join. A recovery may need its update logs (R12), so any other
     * voter is then worth a try. Otherwise one must be known to hear the node, or the lead would go round for ever.
     */
    private Optional<String> outOfReach() {
        Set<String> joining = new HashSet<>();
        tracker.heartbeats().values().forEach(heartbeat -> joining.addAll(heartbeat.joining()));
        joining.removeIf(this::heard);
        if (state.layout().settled())
            joining.removeIf(node -> hearing.hasAsked(node) || successors().noneMatch(member -> hears(member, node)));
        unheardNanos.keySet().retainAll(joining);
        for (String node : joining) {
            if (context.now() - unheardNanos.computeIfAbsent(node, _ -> context.now())
                    < OUT_OF_REACH_STALLS * stallNanos) continue;
            return Optional.of(node);
        }
        return Optional.empty();
    }

    private boolean heard(String node) {
        Member member = state.member(node);
        HeartbeatTracker.Heard heard = member == null ? null : tracker.latest(member.peer());
        return heard != null && context.now() - heard.nanos() < stallNanos;
    }

    private boolean hears(Member member, String joining) {
        HeartbeatTracker.Heard heard = tracker.latest(member.peer());
        return heard != null && heard.heartbeat().joining().contains(joining);
    }
}
