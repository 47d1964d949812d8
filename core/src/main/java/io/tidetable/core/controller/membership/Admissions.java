package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.HeartbeatTracker;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Membership;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who is a member: admits new incarnations, and removes those that are known to be dead or are retired. */
public final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);
    private static final long INVITE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long NAMESAKE_NANOS = 3 * Lease.LENGTH.toNanos();

    private record Asking(Peer process, long sinceNanos) {}

    private final LeaderContext context;
    private final ClusterState state;
    private final HeartbeatTracker tracker;
    private final Fencing fencing;
    private final Absences absences;
    private final Map<String, ToController.Join> joining = new TreeMap<>();
    private final Set<String> retiring = new TreeSet<>();

    /** Members in doubt at whose address a later process has been heard. */
    private final Set<Peer> superseded = new HashSet<>();

    /** Processes that ask to join under a member's name, from another address. */
    private final Map<String, Asking> namesakes = new TreeMap<>();

    private long invitedNanos;
    private boolean reviewDue = true;

    public Admissions(LeaderContext context, HeartbeatTracker tracker, Fencing fencing) {
        this.fencing = fencing;
        this.context = context;
        this.tracker = tracker;
        state = context.state();
        absences = new Absences(context);
        invitedNanos = Lease.never(context.now());
        noteSuccessor(context.self());
    }

    /** After a restart of all, no node knows where the controller is. */
    public void invite() {
        if (context.now() - invitedNanos < INVITE_NANOS) return;
        invitedNanos = context.now();
        Set<String> absent = new LinkedHashSet<>(context.config().seeds());
        state.nodes().absent().stream()
                .filter(peer -> !state.retired().contains(peer.name()))
                .forEach(peer -> absent.add(peer.address()));
        state.members().forEach(member -> absent.remove(member.peer().address()));
        absent.forEach(address -> context.sendDiscovery(
                address, new ToMember.Invite(state.version(), context.self().address())));
    }

    public void join(ToController.Join join) {
        Peer peer = join.member().peer();
        if (join.cluster() != 0 && join.cluster() != state.cluster()) {
            context.sendDiscovery(
                    peer.address(),
                    new ToMember.Barred(peer.incarnation(), Membership.foreignDisk(join.cluster(), state.cluster())));
            return;
        }
        if (!join.member().build().writes(state.format())) {
            context.sendDiscovery(
                    peer.address(),
                    new ToMember.Barred(
                            peer.incarnation(), join.member().build().misfit(state.format())));
            return;
        }
        retire(join.retiring());
        retire(context.ports().controlLog().retired());
        noteSuccessor(peer);
        if (state.retired().contains(peer.name()) && quorumNeeds(peer.name())) return;
        if (state.retired().contains(peer.name()))
            context.sendDiscovery(
                    peer.address(),
                    new ToMember.Barred(peer.incarnation(), "node '" + peer.name() + "' has been retired"));
        else if (state.nodes().wasRemoved(peer))
            context.sendDiscovery(peer.address(), new ToMember.Removed(peer.incarnation()));
        else if (state.member(peer.name()) == null) joining.put(peer.name(), join);
        else barIfNamesake(peer, Objects.requireNonNull(state.member(peer.name())));
    }

    /** A quorum recovery may have had to rely on retired machines. Ending them would end the quorum again. */
    private boolean quorumNeeds(String node) {
        List<String> voters = context.ports().controlLog().voters();
        return voters.contains(node)
                && voters.stream().filter(voter -> state.member(voter) != null).count() <= ControlLog.VOTERS / 2;
    }

    /**
     * A second process with a member's name would wait, and take the member's place with another disk at its next restart.
     * It is not the same node at a new address if the member is still heard well after it began to ask.
     */
    private void barIfNamesake(Peer process, Member member) {
        if (member.peer().address().equals(process.address()) || member.draining()) return;
        Asking asking = namesakes.compute(
                process.name(),
                (_, known) ->
                        known != null && known.process.equals(process) ? known : new Asking(process, context.now()));
        HeartbeatTracker.Heard heard = tracker.latest(member.peer());
        if (heard == null || heard.nanos() - asking.sinceNanos < NAMESAKE_NANOS) return;
        String why = "the node at " + member.peer().address() + " is running with the id '" + member.name()
                + "': give this one an id of its own";
        context.sendDiscovery(process.address(), new ToMember.Barred(process.incarnation(), why));
    }

    /** Dialling the member would tell the same, but a slow starter answers late. */
    private void noteSuccessor(Peer process) {
        Member member = state.member(process.name());
        if (member == null || member.peer().equals(process) || !tracker.inDoubt(member.peer())) return;
        boolean sameMachine =
                process.equals(context.self()) || member.peer().address().equals(process.address());
        if (sameMachine && !state.nodes().wasRemoved(process)) superseded.add(member.peer());
    }

    /** Has the next {@link #changes} look at every member, which is too much to do after each message. */
    public void review() {
        reviewDue = true;
    }

    public void retire(List<String> nodes) {
        retiring.addAll(nodes);
    }

    /**
     * What it returns must be proposed at once.
     *
     * @param canWait whether an epoch is under way that will commit without that member
     */
    public List<Decision> changes(Predicate<Peer> canWait) {
        List<Decision> decisions = new ArrayList<>(0);
        for (ToController.Join join : joining.values()) {
            Member member = join.member();
            if (state.member(member.name()) != null
                    || state.nodes().wasRemoved(member.peer())
                    || !member.build().writes(state.format())
                    || retiring.contains(member.name())) continue;
            LOG.info("admitting {}", member.peer());
            decisions.add(new Decision.Admit(member));
            if (member.draining()) decisions.add(new Decision.Decommission(member.name(), true));
            Optional<Decision> fence = join.diskFull()
                    ? Optional.of(fencing.diskFailed(member.name()))
                    : fencing.returnsFromCrash(member.name());
            fence.ifPresent(decisions::add);
            if (fence.isPresent() || join.cluster() == 0) decisions.addAll(absences.end(member.name()));
        }
        joining.clear();

        retiring.removeIf(node -> state.retired().contains(node) || retireOrDrain(node, decisions));
        if (reviewDue) decisions.addAll(fencing.review(remove(decisions, canWait)));
        if (reviewDue) decisions.addAll(absences.review());
        reviewDue = false;
        return decisions;
    }

    /**
     * Returns whether the node is retired now. A node that reaches no controller takes any retirement, and cannot see that
     * the machine is up. Its copies or its vote may be the last, in this job or another, so it stays until it is drained or removed.
     */
    private boolean retireOrDrain(String node, List<Decision> decisions) {
        Member member = state.member(node);
        boolean needed = member != null
                && (state.needsCopyOn(node)
                        || context.ports().controlLog().voters().contains(node));
        if (!needed && !context.ports().otherJobs().mayNeed(node)) {
            decisions.add(new Decision.Retire(node));
            context.ports().controlLog().retire(node, () -> {});
            return true;
        }
        if (member != null
                && !member.draining()
                && !tracker.inDoubt(member.peer())
                && state.nodes().stayingWithout(node) >= ReplicaSet.SIZE)
            decisions.add(new Decision.Decommission(node, true));
        return false;
    }

    /** Adds the removals that need no judgement, and returns who leaves by them. */
    private Set<Peer> remove(List<Decision> decisions, Predicate<Peer> canWait) {
        Set<Peer> leaving = new HashSet<>();
        for (Member member : state.members()) {
            Peer peer = member.peer();
            boolean gone = !peer.equals(context.self())
                    && (superseded.contains(peer) || context.ports().links().gone(peer));
            if (!gone && !state.retired().contains(member.name())) continue;
            leaving.add(peer);
            // A removal aborts the open epoch, which the end of a handover is no reason for.
            // But an epoch that waits for a recovery may wait for this member too, since a load asks every member.
            if (member.draining() && state.layout().settled() && canWait.test(peer)) continue;
            context.remove(peer, gone ? "its process is gone" : "it is retired").ifPresent(decisions::add);
            if (gone) fencing.crashed(member);
            if (gone) absences.begin(member).ifPresent(decisions::add);
        }
        return leaving;
    }
}
