package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on the {@link Detector}'s scores. A sidelined node stays a member, with no partitions and no input. At first it is
 * only passed over: it keeps its history and still counts as a copy of it, so nothing is copied, and a mistake costs little.
 *
 * <pre>
 * fit         -> passed over   it is suspect, or cannot load the job
 * fit         -> replaced      its disk is full
 * fit         -> expelled      it has stopped, and cannot be passed over
 * passed over -> replaced      it has been out for long; its history is copied to the stand-ins
 * sidelined   -> expelled      it stays silent or out of reach; the same
 * sidelined   -> fit           its score is 0, and its probation is over
 * </pre>
 */
final class Sidelines {
    private static final Logger LOG = LoggerFactory.getLogger(Sidelines.class);

    /** A stopped node is expelled after this many stall limits, unless that would let the cluster go on sooner. */
    private static final int EXPEL_STALLS = 5;

    /** A node that is alive is replaced once it has been passed over for this many. */
    private static final int REPLACE_STALLS = 20;

    private static final int PROBATION_STALLS = 4;

    private final LeaderContext context;
    private final ClusterState state;
    private final Roster roster;
    private final Detector detector;
    private final long stallNanos;
    private final Probation probation = new Probation();
    private long replacedNanos;

    Sidelines(LeaderContext context, Roster roster, Detector detector) {
        this.context = context;
        this.roster = roster;
        this.detector = detector;
        state = context.state();
        stallNanos = context.tuning().stallAfter().toNanos();
        replacedNanos = context.now() - stallNanos;
        state.sidelined().forEach(node -> probation.begin(node, PROBATION_STALLS * stallNanos, context.now()));
    }

    /**
     * What it returns must be proposed at once.
     *
     * @param leaving members that the same record expels
     */
    List<Decision> review(Set<Peer> leaving) {
        List<Decision> decisions = new ArrayList<>(0);
        Set<Peer> out = new HashSet<>(leaving);
        for (Member member : state.members()) {
            Peer peer = member.peer();
            if (leaving.contains(peer)) continue;
            Optional<Decision> verdict =
                    state.sidelined().contains(member.name()) ? judgeSidelined(member) : judgeFit(peer, out);
            verdict.ifPresent(decisions::add);
            if (verdict.isPresent()) out.add(peer);
        }
        return decisions;
    }

    private Optional<Decision> judgeFit(Peer peer, Set<Peer> out) {
        if (diskFull(peer)) return Optional.of(diskFailed(peer.name()));
        if (lacksJob(peer) && canDoWithout(peer, out)) {
            begin(peer.name(), PROBATION_STALLS);
            LOG.warn("passing over {}: it cannot load the job", peer.name());
            return Optional.of(new Decision.PassOver(peer.name(), false));
        }
        Detector.Score score = detector.score(peer);
        if (!score.suspect()) return Optional.empty();
        Sign sign = score.sign();
        boolean ofProcessor = sign == Sign.PAUSES || sign == Sign.TASKS;
        if (ofProcessor && !context.tuning().balance()) return Optional.empty();
        if (!canDoWithout(peer, out) || (sign == Sign.SILENCE && holdsLastTail(peer, out)))
            return expelIfDue(peer, score, neededForTail(peer) && !roster.inDoubt(peer));
        // A node that is short of processor time looks well once it has no work, so it waits long.
        begin(peer.name(), ofProcessor ? REPLACE_STALLS : PROBATION_STALLS);
        LOG.warn("passing over {}: {}", peer.name(), sign.reason);
        return Optional.of(new Decision.PassOver(peer.name(), sign == Sign.SILENCE));
    }

    private Optional<Decision> judgeSidelined(Member member) {
        Peer peer = member.peer();
        String node = member.name();
        long now = context.now();
        Detector.Score score = detector.score(peer);
        if (score.value() == 0 && !diskFull(peer) && !lacksJob(peer) && !probation.holds(node, now)) {
            LOG.info("{} may take partitions again", node);
            return Optional.of(new Decision.Sideline(node, false));
        }
        if (!state.spares(node)) return expelIfDue(peer, score, false);
        // Copying history loads the others, so nodes that may be alive are replaced one at a time.
        if (now - replacedNanos < stallNanos) return Optional.empty();
        // A restart frees the messages that wait for a node, but does nothing for its disk.
        Optional<Decision> verdict = score.sign() == Sign.DISK ? Optional.empty() : expelIfDue(peer, score, true);
        boolean overdue = probation.servedNanos(node, now) > (REPLACE_STALLS + 1) * stallNanos
                || score.nanos() > EXPEL_STALLS * stallNanos;
        if (verdict.isEmpty() && state.passedOver(node) && (overdue || diskFull(peer) || member.draining())) {
            LOG.warn("replacing {}: its history is copied to other nodes", node);
            verdict = Optional.of(new Decision.Sideline(node, true));
        }
        if (verdict.isPresent()) replacedNanos = now;
        return verdict;
    }

    /** @param patient whether expelling it gains no time, since nothing waits for it, or all would wait for its restart */
    private Optional<Decision> expelIfDue(Peer peer, Detector.Score score, boolean patient) {
        if (score.nanos() < (patient ? EXPEL_STALLS : 1) * stallNanos) return Optional.empty();
        if (score.sign() != Sign.SILENCE && state.members().size() <= Trio.SIZE) return Optional.empty();
        return context.expel(peer, score.sign().reason);
    }

    /** A full disk takes no more history, so there is no point in only passing it over. */
    Decision diskFailed(String node) {
        if (!state.sidelined().contains(node)) {
            LOG.warn("sidelining {}: its disk is full or failing", node);
            begin(node, PROBATION_STALLS);
        }
        return new Decision.Sideline(node, true);
    }

    private void begin(String node, int stalls) {
        probation.begin(node, stalls * stallNanos, context.now());
        context.tally().nodesSetAside++;
    }

    private boolean diskFull(Peer member) {
        Roster.Heard heard = roster.latest(member);
        return heard != null && heard.heartbeat().vitals().diskFull();
    }

    private boolean lacksJob(Peer member) {
        Roster.Heard heard = roster.latest(member);
        return heard != null && heard.heartbeat().vitals().lacksJob();
    }

    private boolean canDoWithout(Peer peer, Set<Peer> out) {
        return state.fitMembers().stream()
                        .filter(member -> !member.peer().equals(peer) && !out.contains(member.peer()))
                        .filter(member -> !lacksJob(member.peer()))
                        .count()
                >= Trio.SIZE;
    }

    /** R12: whether some update log's end can be had only with this node's help, so that others could not take its place. */
    private boolean holdsLastTail(Peer peer, Set<Peer> out) {
        return neededForTail(peer)
                || placements()
                        .map(placement -> placement.active().peers())
                        .filter(trio -> trio.contains(peer))
                        .anyMatch(trio -> trio.stream()
                                .allMatch(other -> !state.isMember(other) || out.contains(other) || silent(other)));
    }

    private boolean silent(Peer member) {
        Detector.Score score = detector.score(member);
        return score.sign() == Sign.SILENCE && score.nanos() > 0;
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
    List<String> problems() {
        List<String> problems = new ArrayList<>(0);
        for (Member member : state.members()) {
            Detector.Score score = detector.score(member.peer());
            String node = member.name();
            if (diskFull(member.peer())) problems.add(node + ": its disk is full or failing");
            else if (silent(member.peer()) && !state.spares(node))
                problems.add("waiting for " + node + ", which is silent");
            else if (score.suspect() && score.sign() != Sign.TASKS) problems.add(node + ": " + score.sign().reason);
        }
        return problems;
    }
}
