package io.tidetable.core.metadata;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.core.upgrade.Arrears;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.erasure.ErasureState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the control log has decided. Voters, the controller and every member each apply the same records to a copy. Only
 * {@link Transitions} and {@link StateImage} may write the fields.
 */
public final class ClusterState implements ControlLog.Machine {
    public static final int MAX_STREAMS = 1_000_000;
    private static final int KEPT_PROPOSALS = 8;

    Format format = Format.FIRST_ROLLING;
    long version;
    long cluster;
    int intervalMillis;
    long routingVersion;
    long nextEpoch = 1;
    long acceptedEpoch;
    Peer controller = new Peer("", 0, "");
    long takeovers;
    List<CommittedEpoch> recent = new ArrayList<>(List.of(new CommittedEpoch(0, 0)));
    List<JobVersion> jobs = new ArrayList<>();
    List<OutputClock.Stop> stops = List.of();
    List<OutputClock.Hold> outputHolds = List.of();
    UncountedEpochs uncounted = UncountedEpochs.NONE;
    NamedJobs namedJobs = NamedJobs.NONE;
    List<byte[]> stagedJar = new ArrayList<>();
    PreviousJob previousJob = PreviousJob.NONE;
    final Streams streams = new Streams();
    final Nodes nodes = new Nodes();
    final Purges purges = new Purges();
    final Arrears arrears = new Arrears();
    Partitions partitions = new Partitions(0);

    @Nullable
    Layout layout;

    private @Nullable List<Integer> ownerPlaces;
    private final List<Proposal> lastProposals = new ArrayList<>();

    @Override
    public void apply(byte[] record) {
        applyAndKeep(Proposal.CODEC.decode(record));
    }

    /** As {@link #apply(Proposal)}, for a state from which a controller may serve the {@link #lastProposals}. */
    public boolean applyAndKeep(Proposal proposal) {
        if (!apply(proposal)) return false;
        if (lastProposals.size() == KEPT_PROPOSALS) lastProposals.removeFirst();
        lastProposals.add(proposal);
        return true;
    }

    /** Those that have led to this version, oldest first. They are no part of a snapshot. */
    public List<Proposal> lastProposals() {
        return List.copyOf(lastProposals);
    }

    /** The streams are shared, so their number hardly adds to the time. */
    @Override
    public ClusterState copy() {
        ClusterState copy = new ClusterState();
        copy.restore(StateImage.of(this, List.of()).encode());
        copy.streams.copy(streams);
        copy.lastProposals.addAll(lastProposals);
        return copy;
    }

    /** Returns whether the proposal took effect. */
    public boolean apply(Proposal proposal) {
        if (proposal.baseVersion() != version) return false;
        version++;
        ownerPlaces = null;
        if (proposal.decisions().stream().anyMatch(Decision.Disruptive.class::isInstance)) routingVersion++;
        proposal.decisions().forEach(new Transitions(this)::decide);
        while (jobs.size() > 1 && partitions.noLineageBefore(jobs.get(1).firstEpoch())) jobs.removeFirst();
        purges.advance(partitions, nodes);
        return true;
    }

    /**
     * For planning: the members and partitions as they would be after decisions about members. It must not be changed,
     * since it shares the partitions with this state.
     */
    public ClusterState after(List<Decision> aboutMembers) {
        if (aboutMembers.isEmpty()) return this;
        ClusterState next = new ClusterState();
        next.nodes.copy(nodes);
        next.partitions = partitions;
        aboutMembers.forEach(new Transitions(next)::decide);
        return next;
    }

    @Override
    public byte[] snapshot() {
        return StateImage.of(this, streams.all()).encode();
    }

    @Override
    public void restore(byte[] snapshot) {
        StateImage.decode(snapshot).restore(this);
        lastProposals.clear();
        layout = null;
        ownerPlaces = null;
    }

    public long version() {
        return version;
    }

    /** The active format, in which nodes write all that they send and store. It changes only with the routing version. */
    public Format format() {
        return format;
    }

    /** 0 until the cluster is founded. */
    public long cluster() {
        return cluster;
    }

    public int intervalMillis() {
        return intervalMillis;
    }

    public long intervalNanos() {
        return TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    }

    public long routingVersion() {
        return routingVersion;
    }

    /** The only number that may be opened. It is above every epoch opened in an earlier routing version. */
    public long nextEpoch() {
        return nextEpoch;
    }

    /** The number given to replayed state that an operator accepted. It matters while it is above the committed epoch. */
    public long acceptedEpoch() {
        return acceptedEpoch;
    }

    public long committed() {
        return recent.getLast().epoch();
    }

    /** The batch time of the last commit. */
    public long committedMillis() {
        return recent.getLast().timeMillis();
    }

    /** The latest committed epochs, oldest first. */
    public List<CommittedEpoch> recent(int count) {
        return List.copyOf(recent.subList(Math.max(0, recent.size() - count), recent.size()));
    }

    public OutputClock outputClock() {
        return new OutputClock(stops, outputHolds, recent.getLast().timeMillis());
    }

    public UncountedEpochs uncounted() {
        return uncounted;
    }

    public Arrears arrears() {
        return arrears;
    }

    /** The newest committed epoch that holds every update with a stamp up to its number. Only {@link Arrears} put it below the newest of all. */
    public long wholeEpoch() {
        return arrears.wholeEpoch(committed());
    }

    /** The latest epochs that may be read, oldest first: one at least, and at most that many. */
    public List<CommittedEpoch> readable(int count) {
        return arrears.readable(recent(count));
    }

    /**
     * The epochs that clients may read, oldest first. While epochs are short there are more than {@code readable-epochs} of them, so
     * that each stays readable for as long as if they were an interval apart.
     */
    public List<CommittedEpoch> readable(Tuning tuning) {
        int least = tuning.readableEpochs();
        long replacedAfterMillis = committedMillis() - (least - 1L) * intervalMillis;
        int count = Math.min(tuning.epochsIn(least - 1) + 1, recent.size());
        while (count > least && recent.get(recent.size() - count + 1).timeMillis() <= replacedAfterMillis) count--;
        return readable(count);
    }

    public boolean recentlyCommitted(long epoch) {
        int at = recent.size() - 1;
        while (at > 0 && recent.get(at).epoch() > epoch) at--;
        return recent.get(at).epoch() == epoch;
    }

    /** {@link #recentlyCommitted} knows of no epoch before this one. */
    public long oldestRecent() {
        return recent.getFirst().epoch();
    }

    public Peer controller() {
        return controller;
    }

    public Nodes nodes() {
        return nodes;
    }

    /** In order of name. */
    public Collection<Member> members() {
        return nodes.members.values();
    }

    public @Nullable Member member(String name) {
        return nodes.members.get(name);
    }

    /** R12: with no member of the active replica set left that has run without a break, the log's tail needs all three. */
    public List<String> neededForTail(Placement placement) {
        ReplicaSet active = placement.active();
        for (Peer peer : active.peers()) if (isMember(peer)) return List.of();
        return active.names();
    }

    public boolean isMember(Peer peer) {
        return nodes.isMember(peer);
    }

    /** R16: whether the member may give rows as current. One that is on its way out, and in no replica set, does not lend hot rows either. */
    public boolean givesRows(Member member) {
        return nodes.fit(member) || placed(member.name());
    }

    /** Whether the node is in some partition's replica set. */
    public boolean placed(String node) {
        for (Placement placement : partitions.placements)
            for (Peer peer : placement.assigned().peers()) if (peer.name().equals(node)) return true;
        return false;
    }

    /**
     * Whether some partition counts on the node's disk: the node is in its replica set, or has left a replica set that is not complete
     * yet. The loss of such a node is one of the two failures that the promises allow.
     */
    public boolean needsCopyOn(String node) {
        return placed(node) || partitions.moves.countOn(node);
    }

    /**
     * Whether the partition is on its way to another replica set, and no node has been lost on the way. It is then not short of
     * copies: a replaced follower keeps the old history (R14), and its successor gets all that is new.
     */
    public boolean movesAsPlanned(int partition) {
        return partitions.moves.planned(partition, placement(partition), nodes);
    }

    /** The members that epochs wait for, and that clients are told of. One that is spared may be silent, and has nothing to give to an epoch. */
    public Collection<Member> participants() {
        if (nodes.fenced.isEmpty()) return members();
        return members().stream().filter(member -> participates(member.peer())).toList();
    }

    /** Whether that member is among the {@link #participants}. */
    public boolean participates(Peer member) {
        return !nodes.spares(member.name()) || layout().owners().contains(member);
    }

    /** A digest of all that decides each node's share of outside input. Never 0. */
    public long deal() {
        byte[] terms = (job().number() + " " + nodes.fetchers() + nodes.roster()).getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(terms, 0, terms.length) | 1;
    }

    @Override
    public Set<String> retired() {
        return nodes.retired;
    }

    /** Rises each time that a controller takes the lead, also the same one again. Members must then repeat what they told the last. */
    public long takeovers() {
        return takeovers;
    }

    /** The current job, after those that some lineage may still name. */
    public List<JobVersion> jobs() {
        return jobs;
    }

    /** Whether a load of the partition may have to replay an epoch of a replaced job version. */
    public boolean needsReplacedJob(int partition) {
        return jobs.size() > 1 && !partitions.noLineageBefore(partition, job().firstEpoch());
    }

    public JobVersion job() {
        return jobs.getLast();
    }

    /** Whether {@link #previousJob} is the version that a rollback has left. */
    public boolean isRolledBack() {
        return previousJob.rejected();
    }

    /** What a rollback would deploy. */
    public Optional<JobSpec> previousJob() {
        return previousJob.inPlaceOf(job().spec());
    }

    public NamedJobs namedJobs() {
        return namedJobs;
    }

    public int partitions() {
        return partitions.placements.length;
    }

    public Placement placement(int partition) {
        return partitions.placements[partition];
    }

    public List<TemporaryReplica> temporaryReplicas(int partition) {
        return partitions.temporaryReplicas.of(partition, nodes);
    }

    /** The {@link #temporaryReplicas}, and those of the nodes that are {@link Nodes#awaited()}. */
    public List<TemporaryReplica> claims(int partition) {
        return partitions.temporaryReplicas.claims(partition, nodes);
    }

    /** Whether the node is to get its place in the partition's replica set back. */
    public boolean hasClaim(int partition, Peer node) {
        for (TemporaryReplica claim : claims(partition)) if (claim.standsInFor(node)) return true;
        return false;
    }

    /** Whether a node that restarts as planned is to get its place in the partition's replica set back. */
    public boolean awaitsRestart(int partition) {
        for (TemporaryReplica claim : claims(partition)) if (nodes.restarts(claim.absentee())) return true;
        return false;
    }

    /** The partitions that may have temporary replicas. */
    public Set<Integer> withTemporaryReplicas() {
        return partitions.temporaryReplicas.partitions();
    }

    /**
     * R14: whether some of the partition's history is on fewer than three disks that count, so that it needs a new base. The disk of
     * a node that restarts as planned counts while two others that are up have the whole history.
     */
    public boolean needsRepair(int partition) {
        Placement placement = placement(partition);
        if (placement.fullyCopied()) return false;
        int copies = placement.inSync().size();
        for (TemporaryReplica claim : claims(partition)) {
            Peer absentee = claim.absentee();
            boolean counts = nodes.restarts(absentee)
                    ? placement.inSync().size() == ReplicaSet.SIZE - 1
                    : nodes.keepsHistory(absentee) && !nodes.drains(absentee.name());
            if (counts) copies++;
        }
        return copies < ReplicaSet.SIZE;
    }

    /** Whether a member that restarts as planned must wait: it has a place in a replica set, or its disk is needed for a repair. */
    public boolean holdsUpStop(Peer member) {
        for (int partition = 0; partition < partitions(); partition++) {
            Placement placement = placement(partition);
            if (placement.assigned().peers().contains(member)
                    || placement.active().peers().contains(member)
                    || (needsRepair(partition) && partitions.moves.countOn(member.name(), partition))) return true;
        }
        return false;
    }

    public Purges purges() {
        return purges;
    }

    /** Whether the purge under way waits for a base of the partition. */
    public boolean purgeAwaits(int partition) {
        return purges.awaitsBase(partition, partitions);
    }

    public Reply.PurgeProgress purgeProgress(long id, ErasureState erasure, boolean needsKeys) {
        return new Reply.PurgeProgress(
                id,
                purges.partitionsBehind(erasure.epoch(), partitions),
                purges.nodesBehind(erasure.epoch(), nodes),
                erasure.holders(),
                needsKeys);
    }

    public Checkpoints checkpoints(int partition) {
        return partitions.checkpoints[partition];
    }

    /** The last epoch that changed the partition; 0 if none has. R13: it tells "empty" from "missing". */
    public long head(int partition) {
        return partitions.heads[partition];
    }

    public StreamPosition stream(StreamId stream) {
        return streams.get(stream);
    }

    /** A stream's place in {@link #streams}, or -1. */
    public int streamNumber(StreamId stream) {
        return streams.number(stream);
    }

    public List<StreamPosition> streams() {
        return streams.all();
    }

    /** Those of the {@link #streams} that have ever given late events which could not be refused. */
    public List<StreamPosition> lateStreams() {
        return streams.late();
    }

    /** Whether the partition has an active segment on three members. */
    public boolean settled(int partition) {
        Placement placement = partitions.placements[partition];
        return placement.activated() && areMembers(placement.assigned());
    }

    boolean areMembers(ReplicaSet replicaSet) {
        for (Peer peer : replicaSet.peers()) {
            if (!isMember(peer)) return false;
        }
        return true;
    }

    /** For each partition, its owner's place among the {@link #participants}, or -1. After a failure, every client asks at once. */
    public List<Integer> ownerPlaces() {
        if (ownerPlaces == null) ownerPlaces = layout().ownersAmong(participants());
        return ownerPlaces;
    }

    /** The same object for as long as no term, segment or member has changed. */
    public Layout layout() {
        if (layout == null) layout = Layout.of(this);
        return layout;
    }
}
