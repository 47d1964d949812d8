package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.FailureDetector;
import io.tidetable.core.controller.health.HealthSignal;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on the {@link FailureDetector}'s scores. A fenced node stays a member, with no partitions and no input. At first it keeps
 * its history and still counts as a copy of it, so nothing is copied, and a mistake costs little.
 *
 * <pre>
 * fit    -> fenced         it is suspect, or cannot load the job
 * fit    -> re-replicated  its disk is full
 * fit    -> removed        it has stopped, and cannot be fenced
 * fenced -> re-replicated  it has been out for long; its history is copied to the temporary replicas
 * fenced -> removed        it stays silent or out of reach; the same
 * fenced -> fit            its score is 0, and its backoff is over
 * </pre>
 */
public final class Fencing {
    private static final Logger LOG = LoggerFactory.getLogger(Fencing.class);

    /** A stopped node is removed after this many stall limits, unless that would let the cluster go on sooner. */
    static final int REMOVE_STALLS = 5;

    /** A node that is alive has its history re-replicated once it has been fenced for this many. */
    static final int REPLACE_STALLS = 20;

    static final int PROBATION_STALLS = 4;

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private final FailureDetector detector;
    private final long stallNanos;
    private final Backoff backoff = new Backoff();
    private long replacedNanos;

    /** Since when each has lacked the job while enough other nodes had it. */
    private final Map<Peer, Long> lackingSinceNanos = new HashMap<>();

    public Fencing(LeaderContext context, HeartbeatTracker tracker, FailureDetector detector) {
        this.context = context;
        this.tracker = tracker;
        this.detector = detector;
        state = context.state();
        stallNanos = context.tuning().stallAfter().toNanos();
        replacedNanos = context.now() - stallNanos;
        state.nodes().fenced().forEach(node -> backoff.begin(node, PROBATION_STALLS * stallNanos, context.now()));
    }

    /**
     * What it returns must be proposed at once.
     *
     * @param leaving members that the same record removes
     */
    List<Decision> review(Set<Peer> leaving) {
        List<Decision> decisions = new ArrayList<>(0);
        Set<Peer> out = new HashSet<>(leaving);
        lackingSinceNanos.keySet().removeIf(peer -> !state.isMember(peer));
        for (Member member : state.members()) {
            Peer peer = member.peer();
            if (leaving.contains(peer)) continue;
            Optional<Decision> verdict =
                    state.nodes().fenced().contains(member.name()) ? judgeFenced(member) : judgeFit(peer, out);
            verdict.ifPresent(decisions::add);
            if (verdict.isPresent()) out.add(peer);
        }
        return decisions;
    }

    private Optional<Decision> judgeFit(Peer peer, Set<Peer> out) {
        if (diskFull(peer)) return Optional.of(diskFailed(peer.name()));
        if (lacksJobThatOthersHave(peer, out)) {
            begin(peer.name(), PROBATION_STALLS);
            LOG.warn("fencing {}: it cannot load the job", peer.name());
            return Optional.of(new Decision.FenceKeepingHistory(peer.name(), false));
        }
        FailureDetector.Score score = detector.score(peer);
        if (!score.suspect()) return Optional.empty();
        HealthSignal signal = score.signal();
        boolean ofProcessor = signal == HealthSignal.PAUSES || signal == HealthSignal.TASKS;
        if (ofProcessor && !context.tuning().balance()) return Optional.empty();
        if (!canDoWithout(peer, out) || (signal == HealthSignal.SILENCE && holdsLastTail(peer, out)))
            return removeIfDue(peer, score, neededForTail(peer) && !tracker.inDoubt(peer));
        // A node that is short of processor time looks well once it has no work, so it waits long.
        // One silence may be a false alarm, which must cost little.
        if (signal == HealthSignal.SILENCE) begin(peer.name(), 1.0 / 3);
        else begin(peer.name(), ofProcessor ? REPLACE_STALLS : PROBATION_STALLS);
        LOG.warn("fencing {}: {}", peer.name(), signal.reason);
        return Optional.of(new Decision.FenceKeepingHistory(peer.name(), signal == HealthSignal.SILENCE));
    }

    private Optional<Decision> judgeFenced(Member member) {
        Peer peer = member.peer();
        String node = member.name();
        long now = context.now();
        FailureDetector.Score score = detector.score(peer);
        if (score.value() == 0 && !diskFull(peer) && !lacksJob(peer) && !backoff.holds(node, now)) {
            LOG.info("{} may take partitions again", node);
            return Optional.of(new Decision.Fence(node, false));
        }
        if (!state.nodes().spares(node)) return removeIfDue(peer, score, false);
        // Copying history loads the others, so nodes that may be alive are replaced one at a time.
        if (now - replacedNanos < stallNanos) return Optional.empty();
        // A restart frees the messages that wait for a node, but does nothing for its disk.
        Optional<Decision> verdict =
                score.signal() == HealthSignal.DISK ? Optional.empty() : removeIfDue(peer, score, true);
        boolean overdue = backoff.servedNanos(node, now) > (REPLACE_STALLS + 1) * stallNanos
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

    /** @param patient whether removing it gains no time, since nothing waits for it, or all would wait for its restart */
    private Optional<Decision> removeIfDue(Peer peer, FailureDetector.Score score, boolean patient) {
        if (score.nanos() < (patient ? REMOVE_STALLS : 1) * stallNanos) return Optional.empty();
        if (score.signal() != HealthSignal.SILENCE && state.members().size() <= ReplicaSet.SIZE)
            return Optional.empty();
        return context.remove(peer, score.signal().reason);
    }

    /** A full disk takes no more history, so there is no point in letting it count as a copy. */
    Decision diskFailed(String node) {
        if (!state.nodes().fenced().contains(node)) {
            LOG.warn("fencing {}: its disk is full or failing", node);
            begin(node, PROBATION_STALLS);
        }
        return new Decision.Fence(node, true);
    }

    private void begin(String node, double stalls) {
        backoff.begin(node, (long) (stalls * (double) stallNanos), context.now());
        context.tally().nodesSetAside++;
    }

    private boolean diskFull(Peer member) {
        HeartbeatTracker.Heard heard = tracker.latest(member);
        return heard != null && heard.heartbeat().vitals().diskFull();
    }

    private boolean lacksJob(Peer member) {
        HeartbeatTracker.Heard heard = tracker.latest(member);
        return heard != null && heard.heartbeat().vitals().lacksJob();
    }

    /** Nodes try to load a job at different times. So neither the first to fail nor the last to succeed is fenced at once. */
    private boolean lacksJobThatOthersHave(Peer peer, Set<Peer> out) {
        if (lacksJob(peer) && canDoWithout(peer, out))
            return context.now() - lackingSinceNanos.computeIfAbsent(peer, _ -> context.now()) >= stallNanos;
        lackingSinceNanos.remove(peer);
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
    public List<String> problems() {
        List<String> problems = new ArrayList<>(0);
        for (Member member : state.members()) {
            FailureDetector.Score score = detector.score(member.peer());
            String node = member.name();
            if (diskFull(member.peer())) problems.add(node + ": its disk is full or failing");
            else if (silent(member.peer()) && !state.nodes().spares(node))
                problems.add("waiting for " + node + ", which is silent");
            else if (score.suspect() && score.signal() != HealthSignal.TASKS)
                problems.add(node + ": " + score.signal().reason);
        }
        return problems;
    }
}
