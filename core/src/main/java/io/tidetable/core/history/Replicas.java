package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.Rows;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions in this node's memory, each for its {@link Duty}. {@link Loads} builds them, and {@link Folds} keeps standbys level. */
public final class Replicas {

    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

    private final Context context;
    private final ClusterState state;
    private final Runnable changed;
    private final StandbyRoom room;
    private final Loads loads;
    private final Folds folds;
    private final @Nullable Replica[] replicas;
    private final @Nullable Placement[] reconciledIn;
    private final List<Replica> unserved = new ArrayList<>();
    private final List<Rows> departed = new ArrayList<>();
    private List<Replica> serving = List.of();
    private List<Replica> standbys = List.of();
    private boolean listsChanged;
    private Runnable levelled = () -> {};
    private long changeDueNanos = Long.MAX_VALUE;

    /** @param changed asks for {@link #reconcile}, because a worker has finished with a replica */
    public Replicas(Context context, Lease lease, Keeper keeper, Programs programs, Runnable changed) {
        this.context = context;
        this.state = context.state();
        this.changed = changed;
        room = new StandbyRoom(context, lease);
        loads = new Loads(context, keeper, programs, room::mayBuild, this::loaded);
        folds = new Folds(context, programs, this::stepped);
        replicas = new Replica[state.partitions()];
        reconciledIn = new Placement[state.partitions()];
        keeper.onLineage(this::arrived);
    }

    /** @param levelled runs when standbys may have become readable at a later epoch */
    public void onLevel(Runnable levelled) {
        this.levelled = levelled;
    }

    public void reconcile() {
        unserved.clear();
        loads.clear();
        for (int partition = 0; partition < replicas.length; partition++) {
            if (unchanged(partition)) continue;
            reconciledIn[partition] = state.placement(partition);
            Replica replica = reconcile(partition);
            replicas[partition] = replica;
            if (replica != null && !replica.serving) unserved.add(replica);
        }
        if (listsChanged) {
            serving = all().filter(replica -> replica.serving).toList();
            standbys = unserved.stream().filter(replica -> replica.readable).toList();
        }
        listsChanged = false;
        folds.start();
        loads.start();
    }

    @SuppressWarnings("ReferenceEquality") // Spares each decision some cache misses for every partition.
    private boolean unchanged(int partition) {
        Replica replica = replicas[partition];
        return reconciledIn[partition] == state.placement(partition)
                && (replica == null || (replica.serving && replica.head == state.head(partition)));
    }

    private @Nullable Replica reconcile(int partition) {
        Duty duty = Duty.of(context, partition);
        Replica replica = replicas[partition];
        if (replica == null && duty == Duty.NONE) return null;
        if (replica == null) replica = new Replica(context.ports().engine().create(partition));
        if (replica.serving) {
            if (duty == Duty.OWNER && replica.head == state.head(partition)) return replica;
            replica.serving = false;
            replica.deltaFrom = 0;
            listsChanged = true;
        }
        boolean inMemory = duty != Duty.NONE && follow(replica, duty);
        // A checkpoint is loaded in place, which rows that have had readers do not allow.
        replica.spoiled |= duty == Duty.NONE || (!inMemory && replica.head == 0 && replica.readable);
        if (replica.spoiled) {
            if (replica.busy()) return replica;
            replicas[partition] = replace(replica, duty);
            return reconcile(partition);
        }
        if (!inMemory && (duty == Duty.OWNER || state.checkpoints(partition).newest() >= replica.differedAt))
            loads.add(replica, duty);
        if (duty == Duty.OWNER && readyToServe(replica)) serve(replica);
        return replica;
    }

    /** Returns false if the replica needs a load. */
    private boolean follow(Replica replica, Duty duty) {
        // R15: only an owner has nothing better to go on with than the rows that its replay gave.
        replica.spoiled |= replica.diverged && (duty != Duty.OWNER || replica.readable);
        if (replica.spoiled || (replica.diverged && replica.head == state.head(replica.partition()))) return true;
        boolean inMemory = folds.advance(replica, duty == Duty.OWNER);
        if (replica.spoiled || replica.diverged) return inMemory;
        boolean level = replica.head == state.head(replica.partition());
        if (level && !replica.readable) {
            // A checkpoint may have been read at any epoch since the head, and lacks the rows that had expired by then.
            replica.readableFrom = Math.max(replica.head, state.committed());
            replica.readable = true;
            listsChanged = true;
        }
        replica.readableUpTo(level ? state.committed() : Math.min(replica.head, state.committed()));
        return inMemory;
    }

    private boolean readyToServe(Replica replica) {
        return replica.readable
                && !replica.busy()
                && replica.ahead == null
                && replica.head == state.head(replica.partition());
    }

    private void serve(Replica replica) {
        folds.forget(replica);
        replica.fileRequestIds();
        long checkpointed = state.checkpoints(replica.partition()).newest();
        replica.debt.follow(checkpointed);
        // A checkpoint that was written but never recorded saves the replay, but frees nothing until another is.
        if (replica.head > checkpointed) replica.debt.add(0, 1, context.now());
        replica.serving = true;
        listsChanged = true;
    }

    /** Frees a spoiled replica's rows, and gives an empty one if the duty remains. */
    private @Nullable Replica replace(Replica spoiled, Duty duty) {
        folds.forget(spoiled);
        departed.add(spoiled.rows);
        listsChanged |= spoiled.readable;
        if (duty == Duty.NONE) return null;
        Replica empty = new Replica(context.ports().engine().create(spoiled.partition()));
        if (spoiled.problem.isEmpty() || spoiled.differedAt == 0 || duty == Duty.OWNER) return empty;
        empty.differedAt = spoiled.differedAt;
        empty.problem = spoiled.problem + "; its standby is dropped until the next checkpoint";
        LOG.warn(empty.problem);
        return empty;
    }

    private void arrived(List<Piece> lineage) {
        for (Piece piece : lineage) {
            Replica replica = replicas[piece.id().partition()];
            if (replica == null || replica.serving || replica.spoiled) continue;
            folds.arrived(replica, piece);
            if (piece.id().last()) step(replica);
        }
        folds.start();
    }

    private void loaded(Replica replica) {
        if (replica.diverged && !replica.readable && Duty.of(context, replica.partition()) == Duty.OWNER)
            LOG.error(problem(replica));
        stepped(List.of(replica));
    }

    private void stepped(List<Replica> finished) {
        boolean due = false;
        for (Replica replica : finished) due |= !step(replica);
        folds.start();
        levelled.run();
        if (due || listsChanged) changeSoon();
    }

    /** Returns false if the replica needs more than its next fold. */
    private boolean step(Replica replica) {
        Duty duty = Duty.of(context, replica.partition());
        return duty != Duty.NONE && follow(replica, duty) && !replica.spoiled && duty != Duty.OWNER;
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

    /** Call several times a second. It builds standbys when there is room again, and drops some when memory is short. */
    public void tend() {
        loads.start();
        if (!room.isShort()) return;
        List<Replica> dropped = room.toDrop(unserved.stream()
                .filter(replica -> replica.head > 0 || replica.loading)
                .filter(replica -> !replica.spoiled && Duty.of(context, replica.partition()) == Duty.STANDBY)
                .toList());
        dropped.forEach(replica -> replica.spoiled = true);
        if (!dropped.isEmpty()) changed.run();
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

    /** The heap that request ids take, in all replicas. */
    public long requestIdBytes() {
        return all().mapToLong(replica -> replica.ledger.bytes()).sum();
    }

    Stream<Replica> all() {
        return Arrays.stream(replicas).filter(Objects::nonNull);
    }

    /** Frees what no reader, scan or checkpoint can ask for any more. */
    public void retain(long oldest, long[] scans) {
        for (Replica replica : serving) {
            long[] pinned = scans;
            if (replica.pinned != 0) {
                pinned = Arrays.copyOf(scans, scans.length + 1);
                pinned[scans.length] = replica.pinned;
            }
            replica.rows.retain(oldest, pinned, replica.deltaFrom != 0 ? replica.deltaFrom : replica.head);
            replica.ledger.expire(state.committed());
        }
        for (Replica replica : unserved) replica.rows.retain(oldest, scans, replica.head);
    }

    /** Frees the rows of partitions that have left, once no scan reads them. */
    public void closeDeparted(Predicate<Rows> scanned) {
        departed.removeIf(rows -> {
            if (scanned.test(rows)) return false;
            rows.close();
            return true;
        });
    }

    /** The partitions that this node is the successor of, and follows closely enough to take over. */
    public List<Integer> warm() {
        long lately = state.recent(3).getFirst().epoch();
        return standbys.stream()
                .filter(r -> state.placement(r.partition()).hasSuccessor() && !r.spoiled)
                .filter(r -> Duty.of(context, r.partition()) == Duty.SUCCESSOR && r.readableThrough() >= lately)
                .map(Replica::partition)
                .toList();
    }

    public List<String> problems() {
        return unserved.stream()
                .filter(replica -> !replica.problem.isEmpty())
                .limit(8)
                .map(Replicas::problem)
                .toList();
    }

    private static String problem(Replica replica) {
        return replica.problem
                + (replica.diverged && !replica.spoiled ? "; run accept-replay to go on with the replayed rows" : "");
    }
}
