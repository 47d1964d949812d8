package io.tidetable.core.replica;

import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.storage.ChunkId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Starts the loads that replicas need. Those for partitions that this node owns or is about to own start at once, as
 * many as memory allows. Nobody waits for a standby, so those are built one at a time, with a rest after each.
 *
 * <p>A half-made replica may hold rows that the rest of its history removes, so loads that run side by side can fill the
 * memory although their results would fit. When they have done so, they start again one at a time.
 */
final class Loads {

    private static final Duration RETRY = Duration.ofMillis(500);

    /** Loads start in waves, so that the store can read their chunks together. They hold this many chunks' worth at most. */
    private static final int CHUNKS_AHEAD = 64;

    /** And this many more for each worker, which is two loads of a large partition. */
    private static final int CHUNKS_PER_WORKER = 16;

    /** The rest is this many times as long as the load took, reading included. So building takes a quarter of a core at most, and less on a busy node. */
    private static final int REST_FACTOR = 3;

    /** A load that a pause or a slow disk has held up must not leave the node without its other standbys for minutes. */
    private static final Duration MAX_REST = Duration.ofSeconds(10);

    private final Context context;
    private final ClusterState state;
    private final HistoryReplicator replicator;
    private final Programs programs;
    private final StandbyBudget standbyBudget;
    private final LoadBudget memory;
    private final Consumer<Replica> ended;
    private final Deque<Replica> awaited = new ArrayDeque<>();
    private final Deque<Replica> standbys = new ArrayDeque<>();
    private final List<Replica> putOff = new ArrayList<>();
    private final List<Replica> loading = new ArrayList<>();
    private final LoadReport report = new LoadReport();
    private long heldBytes;
    /** The sum of the {@link #lackingBytes} of the loads under way. Their rows are spilled only afterwards, so all must fit at once. */
    private long loadingBytes;

    private boolean oneAtATime;
    private boolean buildingStandby;

    Loads(
            Context context,
            HistoryReplicator replicator,
            Programs programs,
            StandbyBudget standbyBudget,
            Consumer<Replica> ended) {
        this.context = context;
        this.state = context.state();
        this.replicator = replicator;
        this.programs = programs;
        this.standbyBudget = standbyBudget;
        this.ended = ended;
        memory = new LoadBudget(context);
    }

    /** Forgets those that have not started. */
    void clear() {
        awaited.clear();
        standbys.clear();
        putOff.clear();
    }

    void add(Replica replica, Duty duty) {
        switch (duty) {
            case OWNER -> awaited.addFirst(replica);
            case TRANSFER_TARGET -> awaited.addLast(replica);
            case STANDBY -> {
                // A new follower waits for the repair's checkpoint, rather than fetch the same bytes a second time.
                if (!state.placement(replica.partition())
                        .inSync()
                        .contains(context.self().name())) return;
                if (replica.head > 0) standbys.addFirst(replica);
                else if (context.now() < replica.coversUntilNanos) putOff.add(replica);
                else standbys.addLast(replica);
            }
            case NONE -> {}
        }
    }

    /** Call several times a second. */
    void makeRoom() {
        putOff.removeIf(replica -> context.now() >= replica.coversUntilNanos && standbys.add(replica));
        if (state.layout().settled()) oneAtATime = false;
        if (!lackRoom()) return;
        oneAtATime = true;
        // The others may have readers.
        List<Replica> halfMade = loading.stream()
                .filter(replica -> replica.head == 0 && !replica.spoiled)
                .toList();
        Optional<Replica> kept = halfMade.stream().filter(this::owned).findFirst();
        for (Replica replica : halfMade) replica.spoiled = !kept.equals(Optional.of(replica));
    }

    private boolean owned(Replica replica) {
        return replica.duty(context) == Duty.OWNER;
    }

    private boolean mayStartAnother() {
        return loading.stream().noneMatch(this::owned)
                || (!oneAtATime && standbyBudget.canLoad(loadingBytes + lackingBytes(awaited.getFirst())));
    }

    void start() {
        if (awaited.isEmpty() && standbys.isEmpty()) return;
        // Lineage that came late may have done a load's work since the last decision.
        // Those that lack a job version are added again when one has loaded.
        awaited.removeIf(replica -> needless(replica) || lacksJob(replica));
        while (!standbys.isEmpty() && (needless(standbys.getFirst()) || lacksJob(standbys.getFirst())))
            standbys.removeFirst();
        long room = (long) context.tuning().chunkBytes()
                * (CHUNKS_AHEAD + CHUNKS_PER_WORKER * context.workers().count());
        if (heldBytes > room / 2) return;
        while (heldBytes < room && !awaited.isEmpty() && mayStartAnother()) start(awaited.removeFirst(), () -> {});
        if (running() > 0 || buildingStandby || standbys.isEmpty() || !standbyBudget.mayBuild()) return;
        if (!standbyBudget.wouldKeepRows(lackingBytes(standbys.getFirst()))) return;
        buildingStandby = true;
        long beganNanos = context.now();
        start(
                standbys.removeFirst(),
                () -> context.host()
                        .after(Math.min(REST_FACTOR * (context.now() - beganNanos), MAX_REST.toNanos()), () -> {
                            buildingStandby = false;
                            start();
                        }));
    }

    /** About what its load will add to memory: its base checkpoint, or without one its lineage, unless it has rows already. */
    private long lackingBytes(Replica replica) {
        if (replica.head > 0) return 0;
        long base = state.checkpoints(replica.partition()).base();
        return replicator.own(replica.partition()).stream()
                .filter(copy -> base == 0
                        || (copy.id().kind() == ChunkId.Kind.CHECKPOINT
                                && copy.id().to() == base))
                .mapToLong(copy -> copy.held().bytes())
                .sum();
    }

    private boolean needless(Replica replica) {
        return replica.busy()
                || replica.spoiled
                || replica.ahead != null
                || replica.head == state.head(replica.partition());
    }

    private boolean lacksJob(Replica replica) {
        int partition = replica.partition();
        long from =
                replica.head > 0 ? replica.head : state.checkpoints(partition).newest();
        return !programs.canReplay(from, state.head(partition));
    }

    private void start(Replica replica, Runnable then) {
        replica.loading = true;
        replica.deltaFrom = 0;
        if (replica.differedAt != 0 && !replica.diverged) {
            replica.differedAt = 0;
            replica.problem = "";
        }
        // Of the partial epochs that it replays, only the last needs its versions.
        if (!replica.readable && state.arrears().any())
            replica.rows.retain(state.committed(), new long[] {state.wholeEpoch()}, replica.head);
        // A load sweeps, and must keep the outputs' records that a stop of the cluster has kept.
        context.ports().engine().learn(state.outputClock());
        Load load = new Load(
                context,
                replicator,
                memory,
                replica,
                new Replay(
                        state.job().catalog(), programs.all(), state.wholeEpoch(), state.uncounted(), context.host()),
                Expired.now(state, programs),
                width(replica));
        if (loading.isEmpty()) report.began(context.now());
        loading.add(replica);
        heldBytes += load.heldBytes();
        long rowBytes = lackingBytes(replica);
        loadingBytes += rowBytes;
        load.start(result -> {
            loading.remove(replica);
            heldBytes -= load.heldBytes();
            loadingBytes -= rowBytes;
            boolean owned = owned(replica);
            report.add(load.cost(), owned);
            if (loading.isEmpty() && awaited.isEmpty()) report.end(context.now());
            loaded(replica, result, owned);
            then.run();
            start();
        });
    }

    /** Workers that no other load needs help with a partition that epochs wait for. */
    private int width(Replica replica) {
        if (!owned(replica)) return 1;
        return Math.ceilDiv(context.workers().count(), oneAtATime ? 1 : running() + awaited.size() + 1);
    }

    private void loaded(Replica replica, Load.Result result, boolean owned) {
        if (result != Load.Result.NO_CHAIN || replica.head != 0) {
            replica.spoiled |= result != Load.Result.DONE;
            if (!replica.diverged) replica.problem = "";
            release(replica);
            return;
        }
        int partition = replica.partition();
        if (owned)
            replica.problem =
                    "partition %d cannot be rebuilt: no live node holds its history up to epoch %d; it was on %s"
                            .formatted(
                                    partition,
                                    state.head(partition),
                                    state.placement(partition).active().names());
        context.host().after(RETRY.toNanos(), () -> release(replica));
    }

    private void release(Replica replica) {
        replica.loading = false;
        ended.accept(replica);
    }

    List<Replica> loading() {
        return loading;
    }

    int running() {
        return loading.size();
    }

    /** Whether some of this node's own partitions are not being loaded, because its memory is at the limit. */
    boolean lackRoom() {
        return memory.holdsUpOwned();
    }

    /** It is false while standbys wait for memory or for calm, which may never come. */
    boolean buildsStandbys() {
        return buildingStandby;
    }

    /** Whether loads that somebody waits for have yet to start or to end. */
    boolean underWay() {
        return !awaited.isEmpty() || running() > (buildingStandby ? 1 : 0);
    }
}
