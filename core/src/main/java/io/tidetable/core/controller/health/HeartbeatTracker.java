package io.tidetable.core.controller.health;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.VoterCandidates;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The latest heartbeat of each member. It passes on to the {@link FailureDetector} what they show. */
public final class HeartbeatTracker {
    /**
     * An election follows the predecessor's silence, so this share of its allowance is taken to be used up at least. By default that is
     * the 500 ms before which voters back no election. More would blame a pause that any other node may make.
     */
    private static final double PREDECESSOR_SILENCE = 5.0 / 7;

    public record Heard(ToController.Heartbeat heartbeat, long nanos) {}

    private final LeaderContext context;
    private final ClusterState state;
    private final FailureDetector detector;
    private final Map<Peer, Heard> latest = new LinkedHashMap<>();
    private final Set<Peer> inDoubt = new HashSet<>();
    private final Starvation starvation;
    private final StuckWorkers stuck;
    private final DiskRoom disks;
    private final boolean survivor;
    private List<Peer> members = List.of();
    private List<VoterCandidates.Candidate> candidates = List.of();
    private StalledLinks stalledLinks = StalledLinks.NONE;

    /** @param unheardNanos for how long this node has not heard from the last controller */
    public HeartbeatTracker(LeaderContext context, FailureDetector detector, long unheardNanos) {
        this.context = context;
        this.detector = detector;
        state = context.state();
        starvation = new Starvation(state, context.tuning());
        stuck = new StuckWorkers(context.tuning());
        disks = new DiskRoom(state);
        survivor = state.isMember(context.self());
        state.members().forEach(member -> inDoubt.add(member.peer()));
        long allowedNanos = context.tuning().suspectAfter().toNanos();
        // A predecessor that has used up its allowance is then fenced by the takeover's own record.
        long silentNanos = Math.clamp(unheardNanos, (long) (PREDECESSOR_SILENCE * allowedNanos), allowedNanos);
        // No election takes so long. The last lead has lapsed, and the cause may have been this node and most others.
        if (unheardNanos > context.tuning().stallAfter().toNanos()) silentNanos = 0;
        if (!state.controller().equals(context.self()))
            detector.note(state.controller(), HealthSignal.SILENCE, silentNanos);
    }

    /** Call after each decision. */
    public void follow() {
        detector.follow();
        nominate(state.nodes().voterCandidates(context.self().name()));
        List<Peer> now = state.members().stream().map(Member::peer).toList();
        if (now.equals(members)) return;
        members = now;
        disks.follow();
        latest.keySet().removeIf(peer -> !state.isMember(peer));
        inDoubt.removeIf(peer -> !state.isMember(peer));
    }

    private void nominate(List<VoterCandidates.Candidate> now) {
        if (!now.equals(candidates)) context.ports().controlLog().candidates(new VoterCandidates(now));
        candidates = now;
    }

    public void heard(Peer from, ToController.Heartbeat heartbeat) {
        latest.put(from, new Heard(heartbeat, context.now()));
        inDoubt.remove(from);
        ToController.Vitals vitals = heartbeat.vitals();
        detector.heard(from);
        disks.heard(from, vitals.strain());
        detector.note(from, HealthSignal.DISK, vitals.diskWaitNanos());
        detector.note(from, HealthSignal.PAUSES, vitals.pausedNanos());
        detector.note(from, HealthSignal.DELAYS, vitals.delayedNanos());
    }

    /** As {@link FailureDetector#age}. */
    public void age(long elapsedNanos, boolean epochsAreLate) {
        starvation.age(elapsedNanos, epochsAreLate, this::coresOf);
        members.forEach(member -> detector.note(member, HealthSignal.STARVATION, starvation.nanos(member)));
        stuck.age(elapsedNanos, recentVitals());
        members.forEach(member -> detector.note(member, HealthSignal.STUCK, stuck.nanos(member)));
        stalledLinks = StalledLinks.of(heartbeats(), state);
        Map<Peer, Long> blamed = stalledLinks.blame(state, peer -> inDoubt(peer) || detector.silent(peer));
        members.forEach(member -> detector.note(member, HealthSignal.LINK, blamed.getOrDefault(member, 0L)));
        detector.note(context.self(), HealthSignal.SILENCE, 0);
        if (detector.endsCheckPeriod(elapsedNanos)) detector.note(new LateAnswers(recentVitals(), state));
        detector.age(elapsedNanos);
    }

    private ToController.Cores coresOf(Peer member) {
        Heard heard = latest.get(member);
        return heard == null || context.now() - heard.nanos >= context.tuning().roundNanos()
                ? ToController.Cores.NONE
                : heard.heartbeat.vitals().cores();
    }

    /** A member that has not been heard lately is no witness, and its silence speaks for itself. */
    private Map<Peer, ToController.Vitals> recentVitals() {
        long periodNanos = context.tuning().roundNanos();
        Map<Peer, ToController.Vitals> vitals = new LinkedHashMap<>();
        latest.forEach((peer, heard) -> {
            if (context.now() - heard.nanos < periodNanos) vitals.put(peer, heard.heartbeat.vitals());
        });
        return vitals;
    }

    public DiskRoom disks() {
        return disks;
    }

    /** How many members have a worker that has stood still for a check period. */
    public int stuckNodes() {
        return stuck.count();
    }

    public StalledLinks stalledLinks() {
        return stalledLinks;
    }

    /** Whether it was a member before this controller took over, and has not been heard since. */
    public boolean inDoubt(Peer member) {
        return inDoubt.contains(member);
    }

    /**
     * Whether each member that the controller found has been heard, or is removed or fenced in that state. A controller
     * that was itself a member has watched their links all along, and need not wait for that.
     */
    public boolean allAccountedFor(ClusterState next) {
        return survivor
                || inDoubt.stream()
                        .allMatch(peer -> !next.isMember(peer) || next.nodes().spares(peer.name()));
    }

    public @Nullable Heard latest(Peer member) {
        return latest.get(member);
    }

    public Map<Peer, ToController.Heartbeat> heartbeats() {
        Map<Peer, ToController.Heartbeat> heartbeats = new LinkedHashMap<>();
        latest.forEach((peer, heard) -> heartbeats.put(peer, heard.heartbeat));
        return heartbeats;
    }
}
