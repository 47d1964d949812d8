package io.tidetable.core.state;

import io.tidetable.core.port.ControlLog;
import io.tidetable.core.port.Peer;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the control log has decided. Voters, the controller and every member each apply the same records to a copy. */
public final class ClusterState implements ControlLog.Machine {
    public static final int MOST_STREAMS = 1_000_000;
    private static final int RECENT_EPOCHS = 16;
    private static final int REMEMBERED_EXPULSIONS = 4096;

    private long version;
    private long cluster;
    private int intervalMillis;
    private long generation;
    private long nextEpoch = 1;
    private long acceptedEpoch;
    private Peer controller = new Peer("", 0, "");
    private long takeovers;
    private final List<CommittedEpoch> recent = new ArrayList<>(List.of(new CommittedEpoch(0, 0)));
    private final Map<String, Member> members = new TreeMap<>();
    /** The members' incarnations. Every decision of a recovery has every node ask for each partition's three. */
    private final Set<Long> incarnations = new HashSet<>();

    private final Map<String, Peer> absent = new TreeMap<>();
    private final LinkedHashSet<Long> expelled = new LinkedHashSet<>();
    private final Set<String> retired = new TreeSet<>();
    private final Set<String> vacated = new TreeSet<>();
    private final Set<String> sidelined = new TreeSet<>();
    private final List<JobVersion> jobs = new ArrayList<>();
    private final Streams streams = new Streams();
    private Placement[] placements = {};
    private Checkpoints[] checkpoints = {};
    private long[] heads = {};
    private @Nullable Layout layout;
    private @Nullable List<Integer> ownerPlaces;

    @Override
    public void apply(byte[] record) {
        apply(Proposal.CODEC.decode(record));
    }

    /** Returns whether the proposal took effect. */
    public boolean apply(Proposal proposal) {
        if (proposal.baseVersion() != version) return false;
        version++;
        ownerPlaces = null;
        if (proposal.decisions().stream().anyMatch(Decision.Disruptive.class::isInstance)) generation++;
        proposal.decisions().forEach(this::decide);
        while (jobs.size() > 1 && noLineageBefore(jobs.get(1).firstEpoch())) jobs.removeFirst();
        return true;
    }

    private void decide(Decision decision) {
        switch (decision) {
            case Decision.Found found -> found(found);
            case Decision.Takeover takeover -> {
                controller = takeover.controller();
                takeovers++;
            }
            case Decision.Abort _ -> nextEpoch++;
            case Decision.Admit admit -> {
                admit(admit.member());
                absent.remove(admit.member().name());
                if (vacated.contains(admit.member().name()))
                    drain(admit.member().name(), true);
            }
            case Decision.Expel expel -> expel(expel.peer());
            case Decision.Drain drain -> drain(drain.node(), drain.draining());
            case Decision.Vacate vacate -> {
                include(vacated, vacate.node(), vacate.draining());
                drain(vacate.node(), vacate.draining());
            }
            case Decision.Sideline sideline -> include(sidelined, sideline.node(), sideline.sidelined());
            case Decision.Retire retire -> retired.add(retire.node());
            case Decision.Assign assign -> assign(assign);
            case Decision.Groom groom -> {
                Placement old = placements[groom.partition()];
                placements[groom.partition()] =
                        new Placement(old.assigned(), old.active(), old.whole(), groom.successor());
            }
            case Decision.Activate activate -> activate(activate);
            case Decision.Checkpoint checkpoint -> checkpoint(checkpoint);
            case Decision.Commit commit -> commit(commit);
            case Decision.Deploy deploy -> jobs.add(new JobVersion(deploy.job(), deploy.catalog(), nextEpoch));
            case Decision.AcceptReplay _ -> acceptedEpoch = nextEpoch++;
        }
    }

    private void found(Decision.Found found) {
        cluster = found.cluster();
        intervalMillis = found.intervalMillis();
        placements = Collections.nCopies(found.partitions(), Placement.NONE).toArray(Placement[]::new);
        checkpoints = Collections.nCopies(found.partitions(), Checkpoints.NONE).toArray(Checkpoints[]::new);
        heads = new long[found.partitions()];
        layout = null;
    }

    private void admit(Member member) {
        members.put(member.name(), member);
        incarnations.add(member.peer().incarnation());
    }

    private void drain(String node, boolean draining) {
        members.computeIfPresent(node, (_, m) -> new Member(m.peer(), m.weight(), m.domain(), draining));
    }

    private static void include(Set<String> nodes, String node, boolean included) {
        if (included) nodes.add(node);
        else nodes.remove(node);
    }

    private void expel(Peer peer) {
        members.remove(peer.name());
        incarnations.remove(peer.incarnation());
        absent.put(peer.name(), peer);
        expelled.add(peer.incarnation());
        if (expelled.size() > REMEMBERED_EXPULSIONS) expelled.removeFirst();
        layout = null;
    }

    private void assign(Decision.Assign assign) {
        Placement old = placements[assign.partition()];
        List<Peer> peers = assign.trio().stream()
                .map(name -> Objects.requireNonNull(members.get(name)).peer())
                .toList();
        List<String> whole = peers.stream()
                .filter(old.assigned().peers()::contains)
                .map(Peer::name)
                .filter(old.whole()::contains)
                .toList();
        placements[assign.partition()] =
                new Placement(new Trio(old.assigned().term() + 1, peers), old.active(), whole, "");
        layout = null;
    }

    private void activate(Decision.Activate activate) {
        Placement old = placements[activate.partition()];
        if (old.assigned().term() != activate.term() || old.activated()) return;
        placements[activate.partition()] =
                new Placement(old.assigned(), old.assigned(), activate.whole(), old.successor());
        layout = null;
    }

    private void checkpoint(Decision.Checkpoint done) {
        int partition = done.partition();
        Placement placement = placements[partition];
        Checkpoints old = checkpoints[partition];
        if (placement.assigned().term() != done.term() || done.epoch() < old.newest()) return;
        checkpoints[partition] = done.base()
                ? new Checkpoints(done.epoch(), done.term(), done.epoch(), done.term())
                : new Checkpoints(old.base(), old.baseTerm(), done.epoch(), done.term());
        // Only an accepted replay is checkpointed above the head.
        heads[partition] = Math.max(heads[partition], done.epoch());
        if (done.base() && !placement.fullyCopied()) {
            placements[partition] = new Placement(
                    placement.assigned(),
                    placement.active(),
                    placement.assigned().names(),
                    placement.successor());
        }
    }

    private void commit(Decision.Commit commit) {
        long epoch = commit.epoch().epoch();
        if (epoch != nextEpoch) throw new IllegalStateException("epoch " + epoch + " commits in place of " + nextEpoch);
        nextEpoch++;
        recent.add(commit.epoch());
        if (recent.size() > RECENT_EPOCHS) recent.removeFirst();
        BitSet.valueOf(commit.touched()).stream().forEach(partition -> heads[partition] = epoch);
        streams.commit(epoch, commit.input());
    }

    private boolean noLineageBefore(long epoch) {
        return IntStream.range(0, heads.length).allMatch(p -> checkpoints[p].newest() >= Math.min(heads[p], epoch - 1));
    }

    @Override
    public byte[] snapshot() {
        return new StateImage(
                        StateImage.FORMAT,
                        version,
                        cluster,
                        intervalMillis,
                        generation,
                        nextEpoch,
                        acceptedEpoch,
                        controller,
                        takeovers,
                        recent,
                        List.copyOf(members.values()),
                        List.copyOf(absent.values()),
                        List.copyOf(expelled),
                        List.copyOf(retired),
                        jobs,
                        List.of(placements),
                        List.of(checkpoints),
                        LongStream.of(heads).boxed().toList(),
                        streams.all(),
                        List.copyOf(vacated),
                        List.copyOf(sidelined))
                .encode();
    }

    @Override
    public void restore(byte[] snapshot) {
        StateImage image = StateImage.decode(snapshot);
        version = image.version();
        cluster = image.cluster();
        intervalMillis = image.intervalMillis();
        generation = image.generation();
        nextEpoch = image.nextEpoch();
        acceptedEpoch = image.acceptedEpoch();
        controller = image.controller();
        takeovers = image.takeovers();
        replace(recent, image.recent());
        replace(expelled, image.expelled());
        replace(retired, image.retired());
        replace(vacated, image.vacated());
        replace(sidelined, image.sidelined());
        replace(jobs, image.jobs());
        members.clear();
        incarnations.clear();
        image.members().forEach(this::admit);
        ownerPlaces = null;
        absent.clear();
        image.absent().forEach(peer -> absent.put(peer.name(), peer));
        streams.restore(image.streams());
        placements = image.placements().toArray(Placement[]::new);
        checkpoints = image.checkpoints().toArray(Checkpoints[]::new);
        heads = image.heads().stream().mapToLong(Long::longValue).toArray();
        layout = null;
    }

    private static <T> void replace(Collection<T> target, List<T> content) {
        target.clear();
        target.addAll(content);
    }

    public long version() {
        return version;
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

    public long generation() {
        return generation;
    }

    /** The only number that may be opened. It is above every epoch opened in an earlier generation. */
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

    /** The latest committed epochs, oldest first. */
    public List<CommittedEpoch> recent(int count) {
        return List.copyOf(recent.subList(Math.max(0, recent.size() - count), recent.size()));
    }

    public boolean recentlyCommitted(long epoch) {
        return recent.stream().anyMatch(e -> e.epoch() == epoch);
    }

    public Peer controller() {
        return controller;
    }

    /** In order of name. */
    public Collection<Member> members() {
        return members.values();
    }

    public @Nullable Member member(String name) {
        return members.get(name);
    }

    public boolean isMember(Peer peer) {
        return incarnations.contains(peer.incarnation());
    }

    /** Whether the member is to be given partitions. */
    public boolean fit(Member member) {
        return !member.draining() && !sidelined.contains(member.name());
    }

    public List<Member> fitMembers() {
        return members.values().stream().filter(this::fit).toList();
    }

    /** By name, so a restart does not end it. */
    public Set<String> sidelined() {
        return sidelined;
    }

    /** Whether the node is sidelined, and enough others are fit to do without it. */
    public boolean spares(String node) {
        return sidelined.contains(node) && fitMembers().size() >= Trio.SIZE;
    }

    /** The nodes that share the fetching of outside input, sorted. */
    public List<String> fetchers() {
        return members().stream()
                .filter(member -> !member.draining() && !spares(member.name()))
                .map(Member::name)
                .sorted()
                .toList();
    }

    /** A digest of all that decides each node's share of outside input. Never 0. */
    public long deal() {
        byte[] terms = (job().number() + " " + fetchers()).getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(terms, 0, terms.length) | 1;
    }

    /** Whether a node of that name has ever been a member. */
    public boolean knows(String node) {
        return members.containsKey(node) || absent.containsKey(node);
    }

    /** The last incarnation of each node that was a member and is not now. */
    public Collection<Peer> absent() {
        return absent.values();
    }

    public boolean wasExpelled(Peer peer) {
        return expelled.contains(peer.incarnation());
    }

    public Set<String> retired() {
        return retired;
    }

    /** Rises with each term of office, also of the same incarnation. What a controller was told ends with its term. */
    public long takeovers() {
        return takeovers;
    }

    /** The current job, after those that some lineage may still name. */
    public List<JobVersion> jobs() {
        return jobs;
    }

    public JobVersion job() {
        return jobs.getLast();
    }

    public int partitions() {
        return placements.length;
    }

    public Placement placement(int partition) {
        return placements[partition];
    }

    public Checkpoints checkpoints(int partition) {
        return checkpoints[partition];
    }

    /** The last epoch that changed the partition; 0 if none has. R13: it tells "empty" from "missing". */
    public long head(int partition) {
        return heads[partition];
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

    /** Whether the partition has an active segment on three members. */
    public boolean settled(int partition) {
        Placement placement = placements[partition];
        if (!placement.activated()) return false;
        for (Peer peer : placement.assigned().peers()) {
            if (!isMember(peer)) return false;
        }
        return true;
    }

    /** For each partition, its owner's place among the members, or -1. After a failure, every client asks at once. */
    public List<Integer> ownerPlaces() {
        if (ownerPlaces == null)
            ownerPlaces = layout().ownersAmong(
                            members.values().stream().map(Member::peer).toList());
        return ownerPlaces;
    }

    /** The same object for as long as no term, segment or member has changed. */
    public Layout layout() {
        if (layout == null) layout = Layout.of(this);
        return layout;
    }
}
