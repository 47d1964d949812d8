package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.FailureDetector;
import io.tidetable.core.controller.health.HealthSignal;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.controller.health.LoneSilence;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.view.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on the {@link FailureDetector}'s scores. A fenced node stays a member, with no partitions and no input. At first it keeps
 * its history and still counts as a copy of it, so nothing is copied, and a mistake costs little.
 *
 * <pre>
 * fit    -> fenced         it has stopped, or cannot load the job
 * fit    -> fenced         it is slow, and the {@link FenceBudget} allows it
 * fit    -> re-replicated  its disk is full, or is nearly full while the others have room
 * absent -> re-replicated  it returns from its third crash in a row
 * fit    -> removed        it has stopped, and cannot be fenced
 * fenced -> re-replicated  it has been out for long; its history is copied to the temporary replicas
 * fenced -> removed        it stays silent or out of reach; the same
 * fenced -> fit            its score is 0, or it has woken from one pause; and its {@link Probation} is over
 * </pre>
 */
public final class Fencing {
    private static final Logger LOG = LoggerFactory.getLogger(Fencing.class);

    /** A stopped node is removed after this many stall limits, unless that would let the cluster go on sooner. */
    static final int REMOVE_STALLS = 5;

    /** A node that is alive has its history re-replicated once it has been fenced for this many. */
    static final int REPLACE_STALLS = 20;

    private static final int PROBATION_STALLS = 4;

    /** A node that was fenced early has most likely paused, and costs least if it is back before its heirs have any more to do. */
    private static final double EARLY_STALLS = 1.0 / 24;

    /** A node is kept out after so many crashes in a row, each within so many stall limits of the last. */
    private static final int MAX_CRASHES = 3;

    private static final int CRASH_STALLS = 10;

    /** A node's past is forgotten after this many. No sentence is doubled for an older one. */
    private static final int MEMORY_STALLS = 32 * REPLACE_STALLS;

    /** Work that hangs on one node has reached another within so many stall limits of the fence, loads included. */
    private static final int RETRY_STALLS = 20;

    /** If more nodes than these hang together, the cause is the job. */
    private static final int MAX_STUCK = 2;

    private static final String DISK_SHORT = "its disk is nearly full";
    private static final String KEEPS_CRASHING = "it keeps crashing";
    private static final String DISK_FAILED = "its disk is full or failing";

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private final FailureDetector detector;
    private final LoneSilence lone;
    private final long stallNanos;
    private final Probation probation;
    private final FenceBudget budget;
    private long replacedNanos;
    private long settledNanos;
    private long toldChanges = -1;
    private List<Peer> toldVoters = List.of();

    /** Since when each has lacked the job while enough other nodes had it. */
    private final Map<Peer, Long> lackingSinceNanos = new HashMap<>();

    private final Map<Peer, Long> outgrownSinceNanos = new HashMap<>();

    /** When each node was last seen to be on its way back from a restart. */
    private final Map<String, Long> returningNanos = new HashMap<>();

    public Fencing(
            LeaderContext context,
            HeartbeatTracker tracker,
            FailureDetector detector,
            LoneSilence lone,
            Probation probation) {
        this.lone = lone;
        this.probation = probation;
        this.context = context;
        this.tracker = tracker;
        this.detector = detector;
        state = context.state();
        stallNanos = context.tuning().stallAfter().toNanos();
        replacedNanos = context.now() - stallNanos;
        settledNanos = context.now();
        budget = new FenceBudget(stallNanos, probation.beginnings());
        budget.follow(state.members(), state.nodes().fenced(), context.now());
        // After a restart of all, nobody remembers how long they have been out.
        for (String node : state.nodes().fenced()) {
            if (!probation.knows(node))
                probation.begin(node, PROBATION_STALLS * stallNanos, "an earlier controller fenced it", context.now());
        }
    }

    /**
     * What it returns must be proposed at once.
     *
     * @param leaving members that the same record removes
     */
    List<Decision> review(Set<Peer> leaving) {
        List<Decision> decisions = new ArrayList<>(0);
        Set<Peer> out = new HashSet<>(leaving);
        List<FenceBudget.Suspect> slow = new ArrayList<>(0);
        budget.follow(state.members(), state.nodes().fenced(), context.now());
        if (state.layout().settled()) settledNanos = context.now();
        lackingSinceNanos.keySet().removeIf(peer -> !state.isMember(peer));
        outgrownSinceNanos
                .keySet()
                .removeIf(peer -> !state.isMember(peer) || !tracker.disks().isShort(peer));
        for (Peer absentee : state.nodes().awaited()) returningNanos.put(absentee.name(), context.now());
        returningNanos.values().removeIf(nanos -> context.now() - nanos > REPLACE_STALLS * stallNanos);
        for (Member member : state.members()) {
            Peer peer = member.peer();
            if (leaving.contains(peer)) continue;
            Optional<Decision> verdict =
                    state.nodes().fenced().contains(member.name()) ? judgeFenced(member) : judgeFit(peer, out, slow);
            verdict.ifPresent(decisions::add);
            if (verdict.isPresent()) out.add(peer);
        }
        for (FenceBudget.Suspect suspect : budget.allow(slow, out, context.now())) {
            if (!canDoWithout(suspect.peer(), out)) continue;
            decisions.add(fenceForSlowness(suspect));
            out.add(suspect.peer());
        }
        return decisions;
    }

    /** Call often. */
    public void tellVoters() {
        List<Peer> voters = context.voters();
        if (toldChanges == probation.changes() && voters.equals(toldVoters)) return;
        toldChanges = probation.changes();
        toldVoters = voters;
        probation.forget(MEMORY_STALLS * stallNanos, context.now());
        ToMember.ProbationCopy copy = probation.copy(context.now());
        for (Peer voter : voters) if (!voter.equals(context.self())) context.send(voter, copy);
    }

    /** The member's process has ended without a word. One that was not yet heard may have ended with all the others. */
    void crashed(Member member) {
        if (!member.draining() && !tracker.inDoubt(member.peer()))
            probation.crashed(member.name(), CRASH_STALLS * stallNanos, context.now());
    }

    /** What goes with the admission of a node that keeps crashing. Where many do, the machines are not the cause. */
    Optional<Decision> returnsFromCrash(String node) {
        if (probation.unpunishedCrashes(node) < MAX_CRASHES) return Optional.empty();
        int most = Math.max(2, state.members().size() / 3);
        if (state.nodes().fitMembers().size() <= ReplicaSet.SIZE
                || probation.crashedWithin(CRASH_STALLS * stallNanos, context.now()) > most) return Optional.empty();
        if (state.nodes().fenced().contains(node))
            probation.repeat(node, PROBATION_STALLS * stallNanos, KEEPS_CRASHING, context.now());
        else begin(node, PROBATION_STALLS, KEEPS_CRASHING);
        return Optional.of(new Decision.Fence(node, true));
    }

    /** @param slow gets the member if it is slow but alive. Those are judged together, after all others. */
    private Optional<Decision> judgeFit(Peer peer, Set<Peer> out, List<FenceBudget.Suspect> slow) {
        if (diskFull(peer)) return Optional.of(diskFailed(peer.name()));
        if (hasOutgrownItsDisk(peer, out)) {
            begin(peer.name(), PROBATION_STALLS, DISK_SHORT);
            return Optional.of(new Decision.Fence(peer.name(), true));
        }
        if (lacksJobThatOthersHave(peer, out)) {
            begin(peer.name(), PROBATION_STALLS, "it cannot load the job");
            return Optional.of(new Decision.FenceKeepingHistory(peer.name(), false));
        }
        FailureDetector.Score score = detector.score(peer);
        if (!score.suspect()) return fenceIfLoneSilence(peer, out);
        HealthSignal signal = score.signal();
        if (signal == HealthSignal.STUCK) return fenceUnlessJobHangs(peer, score, out);
        if (signal.isSlowness()) {
            if (context.tuning().balance() || !signal.isOfProcessor())
                slow.add(new FenceBudget.Suspect(peer, score, detector.severity(peer, signal)));
            return Optional.empty();
        }
        if (!canDoWithout(peer, out) || (signal == HealthSignal.SILENCE && holdsLastTail(peer, out)))
            return removeIfDue(peer, score, neededForTail(peer) && !tracker.inDoubt(peer));
        // One silence may be a false alarm, which must cost little.
        begin(peer.name(), signal == HealthSignal.SILENCE ? 1.0 / 3 : PROBATION_STALLS, score.reason());
        return Optional.of(new Decision.FenceKeepingHistory(peer.name(), signal == HealthSignal.SILENCE));
    }

    private Decision fenceForSlowness(FenceBudget.Suspect suspect) {
        String node = suspect.peer().name();
        // A node that is short of processor time looks well once it has no work, so it waits long.
        // But a process that has just restarted is short of it only until its code is compiled.
        boolean waitsLong = suspect.score().signal().isOfProcessor() && !returningNanos.containsKey(node);
        begin(
                node,
                waitsLong ? REPLACE_STALLS : PROBATION_STALLS,
                suspect.score().reason());
        budget.spend(node, context.now());
        return new Decision.FenceKeepingHistory(node, false);
    }

    /**
     * Only trying the work on another node tells a sick machine from code that hangs anywhere. If that node hangs too, the cause is
     * the job, and no third is tried.
     */
    private Optional<Decision> fenceUnlessJobHangs(Peer peer, FailureDetector.Score score, Set<Peer> out) {
        HeartbeatTracker.Heard heard = Objects.requireNonNull(tracker.latest(peer));
        long hungNanos = heard.nanos() - heard.heartbeat().vitals().strain().stuckNanos();
        if (tracker.stuckNodes() > MAX_STUCK
                || probation.fencedAnother(peer.name(), score.reason(), hungNanos, RETRY_STALLS * stallNanos)
                || !canDoWithout(peer, out)) return Optional.empty();
        begin(peer.name(), REPLACE_STALLS, score.reason());
        return Optional.of(new Decision.FenceKeepingHistory(peer.name(), false));
    }

    private Optional<Decision> fenceIfLoneSilence(Peer peer, Set<Peer> out) {
        if (!out.isEmpty() || !lone.callsForFence(peer) || !canDoWithout(peer, out) || holdsLastTail(peer, out))
            return Optional.empty();
        begin(peer.name(), EARLY_STALLS, LoneSilence.REASON);
        return Optional.of(new Decision.FenceKeepingHistory(peer.name(), true));
    }

    private Optional<Decision> judgeFenced(Member member) {
        Peer peer = member.peer();
        String node = member.name();
        long now = context.now();
        FailureDetector.Score score = detector.score(peer);
        // A little short, so that the sentence changes once in a check period, and does not outlast the score.
        long wellNanos = detector.recoveryNanos(peer) - 2 * context.tuning().roundNanos();
        boolean afterSilence = state.nodes().fencedForSilence(node);
        if (probation.leftNanos(node, now) < wellNanos - context.tuning().roundNanos()
                && !(afterSilence && detector.mayJustHavePaused(peer))) probation.extend(node, now + wellNanos);
        boolean well = afterSilence ? detector.hasWoken(peer) : score.value() == 0;
        if (well
                && !diskFull(peer)
                && !wouldHoldInputBack(peer)
                && !lacksJob(peer)
                && probation.leftNanos(node, now) == 0) {
            LOG.info("{} may take partitions again", node);
            return Optional.of(new Decision.Fence(node, false));
        }
        if (!state.nodes().spares(node)) return removeIfDue(peer, score, false);
        // Copying history loads the others, so nodes that may be alive are replaced one at a time.
        if (now - replacedNanos < stallNanos) return Optional.empty();
        Optional<Decision> verdict = restartHelps(score) ? removeIfDue(peer, score, true) : Optional.empty();
        boolean overdue = probation.servedNanos(node, now) > (REPLACE_STALLS + 1) * stallNanos
                || score.nanos() > REMOVE_STALLS * stallNanos;
        if (verdict.isEmpty()
                && state.nodes().fencedWithHistory(node)
                && (overdue || diskFull(peer) || member.draining())) {
            LOG.warn("replacing {}: its history is copied to other nodes", node);
            verdict = Optional.of(new Decision.Fence(node, true));
        }
        if (verdict.isPresent()) replacedNanos = now;
        return verdict;
    }

    /**
     * A restart frees the messages that wait for a node, but does nothing for its disk or its links. Each removal stops the cluster
     * again, so a node behind a dead link is restarted seldom, unless a recovery may be waiting for that link.
     */
    private boolean restartHelps(FailureDetector.Score score) {
        return switch (score.signal()) {
            case DISK -> false;
            case LINK ->
                context.now() - settledNanos > stallNanos
                        || score.nanos() > REMOVE_STALLS * REPLACE_STALLS * stallNanos;
            default -> true;
        };
    }

    /** @param patient whether removing it gains no time, since nothing waits for it, or all would wait for its restart */
    private Optional<Decision> removeIfDue(Peer peer, FailureDetector.Score score, boolean patient) {
        if (score.nanos() < (patient ? REMOVE_STALLS : 1) * stallNanos) return Optional.empty();
        if (score.signal() != HealthSignal.SILENCE && state.members().size() <= ReplicaSet.SIZE)
            return Optional.empty();
        return context.remove(peer, score.reason());
    }

    /** A full disk takes no more history, so there is no point in letting it count as a copy. */
    Decision diskFailed(String node) {
        if (!state.nodes().fenced().contains(node)) begin(node, PROBATION_STALLS, DISK_FAILED);
        return new Decision.Fence(node, true);
    }

    private void begin(String node, double stalls, String reason) {
        LOG.warn("fencing {}: {}", node, reason);
        probation.begin(node, (long) (stalls * (double) stallNanos), reason, context.now());
        context.tally().nodesSetAside++;
    }

    private boolean diskFull(Peer member) {
        HeartbeatTracker.Heard heard = tracker.latest(member);
        return heard != null && heard.heartbeat().vitals().diskFull();
    }

    /** Nodes measure their disks once in a check period, so disks that fill or are freed together are seen to do so one by one. */
    private boolean hasOutgrownItsDisk(Peer peer, Set<Peer> out) {
        return hasLasted(outgrownSinceNanos, peer, tracker.disks().isOutgrown(peer) && canDoWithout(peer, out));
    }

    private boolean wouldHoldInputBack(Peer fenced) {
        return tracker.disks().isShort(fenced)
                && state.nodes().spares(fenced.name())
                && (!state.needsCopyOn(fenced.name()) || tracker.disks().isOutgrown(fenced));
    }

    private boolean lacksJob(Peer member) {
        HeartbeatTracker.Heard heard = tracker.latest(member);
        return heard != null && heard.heartbeat().vitals().lacksJob();
    }

    /** Nodes try to load a job at different times. So neither the first to fail nor the last to succeed is fenced at once. */
    private boolean lacksJobThatOthersHave(Peer peer, Set<Peer> out) {
        return hasLasted(lackingSinceNanos, peer, lacksJob(peer) && canDoWithout(peer, out));
    }

    private boolean hasLasted(Map<Peer, Long> sinceNanos, Peer peer, boolean holds) {
        if (holds) return context.now() - sinceNanos.computeIfAbsent(peer, _ -> context.now()) >= stallNanos;
        sinceNanos.remove(peer);
        return false;
    }

    private boolean canDoWithout(Peer peer, Set<Peer> out) {
        return state.nodes().fitMembers().stream()
                        .filter(member -> !member.peer().equals(peer) && !out.contains(member.peer()))
                        .filter(member -> !lacksJob(member.peer()))
                        .count()
                >= ReplicaSet.SIZE;
    }

    /** R12: whether some update log's end can be had only with this node's help, so that others could not take its place. */
    private boolean holdsLastTail(Peer peer, Set<Peer> out) {
        return neededForTail(peer)
                || placements()
                        .map(placement -> placement.active().peers())
                        .filter(replicaSet -> replicaSet.contains(peer))
                        .anyMatch(replicaSet -> replicaSet.stream()
                                .allMatch(other -> !state.isMember(other) || out.contains(other) || silent(other)));
    }

    private boolean silent(Peer member) {
        FailureDetector.Score score = detector.score(member);
        return score.signal() == HealthSignal.SILENCE && score.nanos() > 0;
    }

    private boolean neededForTail(Peer peer) {
        return !state.layout().settled()
                && placements()
                        .anyMatch(placement -> state.neededForTail(placement).contains(peer.name()));
    }

    private Stream<Placement> placements() {
        return IntStream.range(0, state.partitions()).mapToObj(state::placement);
    }

    /** For the cluster's status. */
    public List<Problem> problems() {
        return state.members().stream()
                .flatMap(member -> fault(member)
                        .map(Problem.Code.UNFIT_NODE::fault)
                        .or(() -> sentence(member.name()).map(Problem.Code.UNFIT_NODE::note))
                        .stream())
                .toList();
    }

    private Optional<String> fault(Member member) {
        FailureDetector.Score score = detector.score(member.peer());
        String node = member.name();
        if (diskFull(member.peer())) return Optional.of(node + ": " + DISK_FAILED);
        if (tracker.disks().isShort(member.peer()) && state.nodes().spares(node))
            return Optional.of(node + ": " + DISK_SHORT);
        if (silent(member.peer()) && !state.nodes().spares(node))
            return Optional.of("waiting for " + node + ", which is silent");
        return score.suspect() && score.signal() != HealthSignal.TASKS
                ? Optional.of(node + ": " + score.reason())
                : Optional.empty();
    }

    /** A node without work may show no sign, so the status keeps the reason for which it was fenced. */
    private Optional<String> sentence(String node) {
        if (!state.nodes().fenced().contains(node)) return Optional.empty();
        long seconds = Math.ceilDiv(probation.leftNanos(node, context.now()), TimeUnit.SECONDS.toNanos(1));
        return probation
                .reason(node)
                .map(reason -> "%s was fenced: %s. It stays out for %d s more, and until it is well"
                        .formatted(node, reason, seconds));
    }
}
