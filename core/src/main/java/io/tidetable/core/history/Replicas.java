package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.port.Rows;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions in this node's memory: those that it owns or is to take over. Recovery, moves and shadows all load them here. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    private static final Duration RETRY = Duration.ofMillis(500);

    /** Loads start in waves, so that the store can read their pieces together. They hold this many chunks' worth at most. */
    private static final int CHUNKS_AHEAD = 64;

    /** And this many more for each worker, which is two loads of a large partition. */
    private static final int CHUNKS_PER_WORKER = 16;

    private final Context context;
    private final ClusterState state;
    private final Keeper keeper;
    private final Programs programs;
    private final Runnable changed;
    private final @Nullable Replica[] replicas;
    private final @Nullable Placement[] reconciledIn;
    private final List<Replica> unserved = new ArrayList<>();
    private final Deque<Replica> waiting = new ArrayDeque<>();
    private final LoadReport report = new LoadReport();
    private final List<Rows> departed = new ArrayList<>();
    private List<Replica> serving = List.of();
    private int loads;
    private long heldBytes;
    private long changeDueNanos = Long.MAX_VALUE;

    /** @param changed asks for {@link #reconcile}, because a load has ended */
    public Replicas(Context context, Keeper keeper, Programs programs, Runnable changed) {
        this.context = context;
        this.state = context.state();
        this.keeper = keeper;
        this.programs = programs;
        this.changed = changed;
        replicas = new Replica[state.partitions()];
        reconciledIn = new Placement[state.partitions()];
    }

    public void reconcile() {
        boolean servingChanged = false;
        unserved.clear();
        for (int partition = 0; partition < replicas.length; partition++) {
            if (unchanged(partition)) continue;
            reconciledIn[partition] = state.placement(partition);
            Replica before = serving(partition);
            reconcile(partition);
            servingChanged |= !Objects.equals(before, serving(partition));
            Replica after = replicas[partition];
            if (after != null && !after.serving) unserved.add(after);
        }
        if (servingChanged) serving = all().filter(replica -> replica.serving).toList();
        startLoads();
    }

    @SuppressWarnings("ReferenceEquality") // Spares each decision some cache misses for every partition.
    private boolean unchanged(int partition) {
        Replica replica = replicas[partition];
        return reconciledIn[partition] == state.placement(partition)
                && (replica == null || (replica.serving && replica.head == state.head(partition)));
    }

    private void reconcile(int partition) {
        Placement placement = state.placement(partition);
        boolean owned = placement.assigned().ownedBy(context.self());
        boolean wanted = placement.loadedOn(context.self());
        long head = state.head(partition);
        Replica replica = replicas[partition];
        if (replica != null && replica.serving && (!owned || replica.head != head)) {
            // It has had readers, so it cannot catch up in place.
            replica.serving = false;
            replica.head = -1;
        }
        if (replica != null && (replica.loading || replica.inEpoch)) return;
        if (replica != null && (!wanted || replica.head < 0 || (!owned && canStartLater(replica)))) {
            departed.add(replica.rows);
            replica = null;
        }
        if (replica == null && wanted)
            replica = new Replica(context.ports().engine().create(partition));
        replicas[partition] = replica;
        if (replica == null) return;
        if (replica.head != head) {
            replica.loading = true;
            report.queued(context.now());
            if (owned) waiting.addFirst(replica);
            else waiting.addLast(replica);
        } else if (owned && !replica.diverged && !replica.serving) {
            // A checkpoint may have been read at any epoch since the head, and lacks the rows that had expired by then.
            replica.readableFrom = Math.max(head, state.committed());
            replica.serving = true;
        }
    }

    /** R15: the owner's rows stand, so a warm-up whose replay differed gets past that by a checkpoint of them. */
    private boolean canStartLater(Replica replica) {
        return replica.diverged && state.checkpoints(replica.partition()).newest() > replica.divergedAfter;
    }

    private void startLoads() {
        long room = (long) context.tuning().chunkBytes()
                * (CHUNKS_AHEAD + CHUNKS_PER_WORKER * context.workers().count());
        if (heldBytes > room / 2) return;
        while (heldBytes < room && !waiting.isEmpty() && programs.ready()) start(waiting.removeFirst());
    }

    private void start(Replica replica) {
        var replay = new Replay(replica, state.job().catalog(), programs.all(), context.host());
        Load load = new Load(context, keeper, replay);
        loads++;
        heldBytes += load.heldBytes();
        load.start(result -> {
            loads--;
            heldBytes -= load.heldBytes();
            boolean owned = state.placement(replica.partition()).assigned().ownedBy(context.self());
            report.ended(load.cost(), owned, context.now());
            loaded(replica, result);
        });
    }

    private void loaded(Replica replica, Load.Result result) {
        if (result == Load.Result.NO_CHAIN && replica.head == 0) {
            int partition = replica.partition();
            replica.problem =
                    "partition %d cannot be rebuilt: no live node holds its history up to epoch %d; it was on %s"
                            .formatted(
                                    partition,
                                    state.head(partition),
                                    state.placement(partition).active().names());
            context.host().after(RETRY.toNanos(), () -> release(replica));
        } else {
            if (result != Load.Result.DONE) replica.head = -1;
            if (replica.diverged) LOG.error(replica.problem);
            else replica.problem = "";
            release(replica);
        }
        startLoads();
    }

    /** Many loads end at about the same time, and each pass over the partitions costs every node a decision. */
    private void release(Replica replica) {
        replica.loading = false;
        long wait = TimeUnit.MILLISECONDS.toNanos(loads == 0 && waiting.isEmpty() ? 5 : 100);
        if (context.now() + wait >= changeDueNanos) return;
        changeDueNanos = context.now() + wait;
        context.host().after(wait, () -> {
            changeDueNanos = Long.MAX_VALUE;
            changed.run();
        });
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

    /** The heap that request ids take, in the partitions that this node serves or is loading. */
    public long requestIdBytes() {
        return Arrays.stream(replicas)
                .filter(Objects::nonNull)
                .mapToLong(replica -> replica.ledger.bytes())
                .sum();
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
    }

    /** Frees the rows of partitions that have left, once no scan reads them. */
    public void closeDeparted(Predicate<Rows> scanned) {
        departed.removeIf(rows -> {
            if (scanned.test(rows)) return false;
            rows.close();
            return true;
        });
    }

    /** The partitions of others that this node follows closely enough to take over. */
    public List<Integer> warm() {
        long lately = state.recent(3).getFirst().epoch();
        return unserved.stream()
                .filter(r -> !r.diverged && r.head >= Math.min(lately, state.head(r.partition())))
                .map(Replica::partition)
                .toList();
    }

    public List<String> problems() {
        return unserved.stream()
                .map(replica -> replica.problem)
                .filter(problem -> !problem.isEmpty())
                .limit(8)
                .toList();
    }
}
