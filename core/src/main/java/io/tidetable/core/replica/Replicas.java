package io.tidetable.core.replica;

import io.tidetable.core.history.Batches;
import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.lineage.Arrivals;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.RowBudget;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.storage.ChunkBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions in this node's memory, each for its {@link Duty}. {@link Loads} builds them, and {@link StandbyApplier} keeps standbys level. */
public final class Replicas {

    /** @param unbuilt the replicas that wait for a load, or for room */
    public record StandbyCount(int ready, int unbuilt) {
        public static final StandbyCount NONE = new StandbyCount(0, 0);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

    /** Enough for each to be short, since an epoch cannot interrupt one. */
    private static final int TIDYING_TASKS = 32;

    /** A scan keeps this many more epochs whole, which takes no work. Most queries end before their versions must be sorted out. */
    private static final int EPOCHS_KEPT_FOR_SCANS = 8;

    private final Context context;
    private final ClusterState state;
    private final Runnable changed;
    private final Spilling spilling;
    private final StandbyBudget room;
    private final KeyBudget keyBudget;
    private final Loads loads;
    private final StandbyApplier standbyApplier;
    private final Programs programs;
    private final Lifecycle lifecycle;
    private final @Nullable Replica[] replicas;
    private final @Nullable Placement[] reconciledIn;
    private final List<Replica> unserved = new ArrayList<>();

    /** The unserved ones that a heartbeat may have to tell of: all but the standbys that are in good order. */
    private final List<Replica> notable = new ArrayList<>();

    private final Survey<ServingTotals> totals;
    private final List<Replica> departed = new ArrayList<>();
    private List<Replica> serving = List.of();
    private List<Replica> standbys = List.of();
    private volatile StandbyCount standbyCount = StandbyCount.NONE;
    private IntConsumer levelled = _ -> {};
    private long changeDueNanos = Long.MAX_VALUE;

    /** @param changed asks for {@link #reconcile}, because a worker has finished with a replica */
    public Replicas(Context context, Lease lease, HistoryReplicator replicator, Programs programs, Runnable changed) {
        this.context = context;
        this.state = context.state();
        this.changed = changed;
        this.programs = programs;
        spilling = new Spilling(context, this::loading, this::standbys);
        room = new StandbyBudget(context, lease, spilling);
        keyBudget = new KeyBudget(context, spilling);
        loads = new Loads(context, replicator, programs, room, this::loaded);
        standbyApplier = new StandbyApplier(context, programs, this::stepped);
        lifecycle = new Lifecycle(context, loads, standbyApplier, departed::add);
        replicas = new Replica[state.partitions()];
        reconciledIn = new Placement[state.partitions()];
        totals = new Survey<>(context, surveyed -> ServingTotals.of(context, surveyed));
        replicator.onLineage(this::arrived);
    }

    /** @param levelled gets each partition whose standby may have become readable at a later epoch */
    public void onLevel(IntConsumer levelled) {
        this.levelled = levelled;
    }

    /** @param pinned is asked before each fold in place, since {@link #retain} learns of a pin only after the next commit */
    public void keepVersionsOf(Predicate<Rows> pinned) {
        standbyApplier.keepVersionsOf(pinned);
    }

    /** Standbys fold that epoch only after {@link #prepared}. */
    public void preparing(long epoch) {
        standbyApplier.giveWayTo(epoch);
    }

    /** Call also when the epoch is aborted. */
    public void prepared() {
        standbyApplier.giveWayTo(Replica.NO_EPOCH);
    }

    public void reconcile() {
        unserved.clear();
        notable.clear();
        loads.clear();
        for (int partition = 0; partition < replicas.length; partition++) {
            if (unchanged(partition)) continue;
            reconciledIn[partition] = state.placement(partition);
            Replica replica = lifecycle.next(partition, replicas[partition]);
            replicas[partition] = replica;
            if (replica == null || replica.serving) continue;
            unserved.add(replica);
            if (!replica.readable || replica.spoiled || replica.duty(context) != Duty.STANDBY) notable.add(replica);
        }
        if (lifecycle.rolesChanged) {
            serving = all().filter(replica -> replica.serving).toList();
            standbys = unserved.stream().filter(replica -> replica.readable).toList();
        }
        lifecycle.rolesChanged = false;
        standbyCount = new StandbyCount(standbys.size(), unserved.size() - standbys.size());
        standbyApplier.start();
        loads.start();
    }

    @SuppressWarnings("ReferenceEquality") // Spares each decision some cache misses for every partition.
    private boolean unchanged(int partition) {
        Replica replica = replicas[partition];
        return reconciledIn[partition] == state.placement(partition)
                && (replica == null || (replica.serving && replica.head == state.head(partition)));
    }

    private void arrived(List<ChunkBatch> lineage) {
        for (ChunkBatch batch : lineage) {
            for (int chunk = 0; chunk < batch.size(); chunk++) {
                Replica replica = replicas[batch.partition(chunk)];
                if (replica == null || replica.serving || replica.spoiled) continue;
                var part = Arrivals.Part.of(batch, chunk);
                standbyApplier.arrived(replica, part);
                if (part.isLast()) lifecycle.step(replica);
            }
        }
        standbyApplier.start();
    }

    private void loaded(Replica replica) {
        if (replica.diverged && !replica.readable && replica.duty(context) == Duty.OWNER) LOG.error(problem(replica));
        stepped(List.of(replica));
    }

    private void stepped(List<Replica> finished) {
        boolean due = false;
        for (Replica replica : finished) due |= !lifecycle.step(replica);
        standbyApplier.start();
        for (Replica replica : finished) levelled.accept(replica.partition());
        if (due || lifecycle.rolesChanged) changeSoon();
    }

    /** Many replicas get ready at about the same time, and each pass over the partitions costs every node a decision. */
    private void changeSoon() {
        long wait =
                TimeUnit.MILLISECONDS.toNanos(loads.underWay() || state.layout().settled() ? 100 : 5);
        if (context.now() + wait >= changeDueNanos) return;
        changeDueNanos = context.now() + wait;
        context.host().after(wait, () -> {
            changeDueNanos = Long.MAX_VALUE;
            changed.run();
        });
    }

    /** Call several times a second. It builds standbys when there is room again. When memory is short it spills rows, and then drops standbys. */
    public void tend() {
        keyBudget.tend(serving, this::all);
        // Short of room, a node loads one partition at a time, so only the largest excess must fit beside all the rows.
        context.host().reserveMemory(totals().mostExcessBytes());
        spilling.tend();
        loads.makeRoom();
        loads.start();
        if (!room.isShort()) return;
        List<Replica> dropped = room.toDrop(unserved.stream()
                .filter(replica -> replica.head > 0 || replica.loading)
                .filter(replica -> !replica.spoiled && replica.duty(context) == Duty.STANDBY)
                .toList());
        dropped.forEach(replica -> replica.spoiled = true);
        if (dropped.isEmpty()) return;
        LOG.info("memory is short, so {} standbys are dropped", dropped.size());
        changed.run();
    }

    public KeyBudget keyBudget() {
        return keyBudget;
    }

    public Spilling spilling() {
        return spilling;
    }

    private List<Replica> loading() {
        return loads.loading();
    }

    public boolean loadsAreAwaited() {
        return loads.underWay();
    }

    /** Whether standbys are being dropped. */
    boolean shortOfMemory() {
        return room.isShort();
    }

    ServingTotals totals() {
        return totals.of(serving);
    }

    public RowBudget rowBudget() {
        return room.forOwned(
                serving.size() + loads.running(), standbys().size(), loads.lackRoom(), loads.buildsStandbys());
    }

    /** R9: the replica, if this incarnation owns the partition and has run or replayed it through its head. */
    public @Nullable Replica serving(int partition) {
        Replica replica = replicas[partition];
        return replica != null && replica.serving ? replica : null;
    }

    /** The same list for as long as it holds. */
    public List<Replica> serving() {
        return serving;
    }

    /** Those that can be read and are not serving. The same list for as long as it holds. */
    public List<Replica> standbys() {
        return standbys;
    }

    /** Any thread. */
    public StandbyCount standbyCount() {
        return standbyCount;
    }

    /** Whether a base would keep expired rows, which may name a key that is being erased. The next epoch ends that. */
    boolean cannotPurge() {
        return state.purges().wanted() > state.purges().rebased()
                && state.job().catalog().rowsMayExpire()
                && Expired.now(state, programs).isEmpty();
    }

    /** Call before a base is begun: the replica may not have run an epoch since its rows expired. */
    void leaveExpiredOutOfBase(Replica replica) {
        Expired.now(state, programs).ifPresent(rows -> rows.leaveOutOfBase(replica));
    }

    Stream<Replica> all() {
        return Arrays.stream(replicas).filter(Objects::nonNull);
    }

    /** Frees what no reader, scan or checkpoint can ask for any more. */
    public void retain(long oldest, Function<Rows, long[]> pinsOf) {
        List<Rows> scanned = new ArrayList<>();
        CommittedEpoch newest = state.recent(1).getFirst();
        for (Replica replica : serving) {
            long[] scans = pinsOf.apply(replica.rows);
            if (scans.length > 0) scanned.add(replica.rows);
            long[] pinned = scans;
            if (replica.pinned != 0) {
                pinned = Arrays.copyOf(scans, scans.length + 1);
                pinned[scans.length] = replica.pinned;
            }
            replica.rows.retain(
                    oldestKept(oldest, scans), pinned, replica.deltaFrom != 0 ? replica.deltaFrom : replica.head);
            replica.idempotency.expire(state.wholeEpoch(), newest.timeMillis(), state.uncounted());
        }
        for (Replica replica : unserved) {
            long[] scans = pinsOf.apply(replica.rows);
            // A standby that gets no lineage would keep its answers for good.
            if (!replica.busy()) replica.idempotency.expire(state.wholeEpoch(), newest.timeMillis(), state.uncounted());
            if (replica.deltaFrom != 0 && !mayOwnAgain(replica)) replica.deltaFrom = 0;
            replica.rows.retain(
                    oldestKept(oldest, scans), scans, replica.deltaFrom != 0 ? replica.deltaFrom : replica.head);
        }
        if (!scanned.isEmpty()) tidy(scanned);
        if (state.job().catalog().rowsMayExpire() && !state.arrears().any())
            Expired.now(state, programs).ifPresent(this::sweepQuietStandbys);
    }

    private boolean mayOwnAgain(Replica replica) {
        return replica.duty(context) == Duty.OWNER || state.hasClaim(replica.partition(), context.self());
    }

    /** An owner sweeps in every epoch, and a standby only when it folds lineage. Its expired rows would take the room of a later load. */
    private void sweepQuietStandbys(Expired expired) {
        List<Rows> quiet = standbys.stream()
                .filter(replica ->
                        replica.head < expired.asOf().epoch() && replica.head == state.head(replica.partition()))
                .filter(replica -> !replica.busy() && !replica.spoiled)
                .map(Replica::rows)
                .toList();
        if (!quiet.isEmpty()) onWorkers(Workers.Urgency.STANDBY, quiet, expired::sweepQuiet);
    }

    private static long oldestKept(long oldestReadable, long[] scans) {
        long oldest = oldestReadable;
        for (long scan : scans) oldest = Math.min(oldest, scan);
        return Math.max(oldest, oldestReadable - EPOCHS_KEPT_FOR_SCANS);
    }

    /**
     * Keeping the versions that a scan has pinned costs about as much as an epoch, so it is done before the next tick. It
     * goes ahead of the standbys' folds, since the next epoch has to do whatever is left of it.
     */
    private void tidy(List<Rows> rows) {
        long committed = state.committed();
        onWorkers(Workers.Urgency.INPUT, rows, partition -> partition.tidy(committed));
    }

    private void onWorkers(Workers.Urgency urgency, List<Rows> rows, Consumer<Rows> work) {
        for (List<Rows> batch : Batches.of(rows, _ -> 1, Math.ceilDiv(rows.size(), TIDYING_TASKS))) {
            context.workers()
                    .run(
                            urgency,
                            () -> {
                                batch.forEach(work);
                                return batch;
                            },
                            _ -> {});
        }
    }

    /**
     * Frees the rows and keys of partitions that have left, once no scan reads them. A worker does that, since a node that is fenced frees all it has, while the new terms wait to hear from it.
     */
    public void closeDeparted(Predicate<Rows> scanned) {
        List<Replica> unread = new ArrayList<>();
        departed.removeIf(replica -> !scanned.test(replica.rows) && unread.add(replica));
        if (unread.isEmpty()) return;
        context.workers()
                .run(
                        Workers.Urgency.INPUT,
                        () -> {
                            unread.forEach(Replica::close);
                            return unread;
                        },
                        _ -> {});
    }

    /** The partitions that this node is the transfer target of, and follows closely enough to take over. */
    public List<Integer> warm() {
        if (!programs.ready()) return List.of();
        return notable.stream()
                .filter(r -> r.duty(context) == Duty.TRANSFER_TARGET)
                .filter(r -> r.readable && isLevel(r.partition()))
                .map(Replica::partition)
                .toList();
    }

    public boolean hasRows(int partition) {
        Replica replica = replicas[partition];
        return replica != null && replica.readable && !replica.spoiled;
    }

    /** Whether this node has the partition's rows, and follows closely enough to take over. */
    public boolean isLevel(int partition) {
        Replica replica = replicas[partition];
        return replica != null
                && replica.readable
                && !replica.spoiled
                && replica.readableThrough()
                        >= state.recent(context.tuning().epochsIn(2) + 1)
                                .getFirst()
                                .epoch();
    }

    public List<String> problems() {
        Stream<String> ofMemory = loads.lackRoom()
                ? Stream.of(
                        "memory has no room for all its partitions, so epochs wait. Bring lost nodes back, add nodes,"
                                + " or raise " + (context.host().heapExhausted() ? "-Xmx" : "memory-limit"))
                : Stream.empty();
        Stream<String> ofReplicas = notable.stream()
                .filter(replica -> !replica.problem.isEmpty())
                .limit(8)
                .map(this::problem);
        return Stream.concat(ofMemory, ofReplicas).toList();
    }

    private String problem(Replica replica) {
        if (!replica.diverged || replica.spoiled) return replica.problem;
        return replica.problem
                + (programs.usesStandIn()
                        ? "; a mended jar replayed it, and computes other rows than the version that does not load."
                                + " Nothing has changed: deploy a jar that computes the same rows"
                        : "; run accept-replay to go on with the replayed rows");
    }
}
