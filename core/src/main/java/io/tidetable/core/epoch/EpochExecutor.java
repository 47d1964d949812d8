package io.tidetable.core.epoch;

import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.ingest.BlockSender;
import io.tidetable.core.ingest.PieceBudget;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.shuffle.Grid;
import io.tidetable.core.shuffle.RoundInput;
import io.tidetable.core.shuffle.Staging;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.OutputDeadline;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.wal.Cut;
import io.tidetable.core.wal.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs epochs over this node's partitions, one at a time.
 *
 * <pre>
 * opened -> waiting for takeovers -> (waiting for blocks -> running) for each round -> saving lineage -> prepared -> committed
 * waiting for blocks or running -> overflowed, when a round is over the {@link ShuffleBudget}
 * running -> given way, when an update that came meanwhile must go first
 * any of these -> aborting -> dropped, when the routing version changes
 * </pre>
 */
public final class EpochExecutor {
    private static final class Run {
        final long routingVersion;
        final ToExecutor.Open open;
        final int jobVersion;
        final int rounds;
        final Grid grid;
        final List<Replica> replicas;
        final Cut updates;
        final EpochRun work;
        final LineageSender sender;
        final EpochLineage lineage;
        RoundInput input;
        long firstInputBytes;
        long pieceBytes;

        /** This node's rows when the epoch began, and what it has added, if that took the node near its memory limit. */
        final long firstRowBytes;

        long newRowBytes;
        long waitedNanos;
        long ranNanos;
        int round;
        boolean readingPiece;
        boolean running;
        boolean overflowed;
        boolean aborting;

        Run(
                Context context,
                ToExecutor.Open open,
                int rounds,
                PartitionGroups groups,
                Cut updates,
                EpochRun work,
                HistoryReplicator replicator) {
            routingVersion = context.state().routingVersion();
            jobVersion = context.state().job().number();
            firstRowBytes = context.ports().engine().memoryBytes();
            grid = new Grid(context.state().layout().owners());
            input = RoundInput.first(context, grid, open);
            this.open = open;
            this.rounds = rounds;
            replicas = groups.replicas();
            this.updates = updates;
            this.work = work;
            sender = new LineageSender(context, replicator, groups.count());
            lineage = new EpochLineage(context, open.epoch(), updates, groups, sender);
            work.listen(lineage);
            work.inform(open.time());
            work.succeed(context.state().recent(1).getFirst().timeMillis());
            work.limit(open.shuffleBudget());
        }

        long epoch() {
            return open.epoch().epoch();
        }
    }

    private final Context context;
    private final ClusterState state;
    private final Programs programs;
    private final Replicas replicas;
    private final Updates updates;
    private final BooleanSupplier takenOver;
    private final HistoryReplicator replicator;
    private final Runnable released;
    private final Staging staging = new Staging();
    private final BlockSender sender;
    private Runnable onPrepared = () -> {};
    private long routingVersion;
    private ToExecutor.@Nullable Open opened;
    private long openedNanos;
    private boolean awaitsTakeover;

    /** For how long the epoch under way waited for that, which must not count as this node being slow. */
    private long takeoverNanos;

    private @Nullable PartitionGroups groups;
    private @Nullable Run run;

    /**
     * @param takenOver whether this node has all that it needs of the partitions that it has lately been given
     * @param released called when an aborted epoch has let go of its replicas
     */
    public EpochExecutor(
            Context context,
            Programs programs,
            Replicas replicas,
            Updates updates,
            BooleanSupplier takenOver,
            HistoryReplicator replicator,
            Runnable released) {
        this.context = context;
        this.state = context.state();
        this.programs = programs;
        this.replicas = replicas;
        this.updates = updates;
        this.takenOver = takenOver;
        this.replicator = replicator;
        this.released = released;
        sender = new BlockSender(context);
        routingVersion = state.routingVersion();
    }

    /** Has the listener run just before the controller is told that an epoch is prepared. */
    public void onPrepared(Runnable listener) {
        onPrepared = listener;
    }

    public void open(ToExecutor.Open open) {
        opened = open;
        openedNanos = context.now();
        awaitsTakeover = false;
        advance();
    }

    public void stage(Peer from, ToExecutor.Records records) {
        // The epoch is about to be aborted, and keeping its blocks could take any amount of memory.
        if (run != null && run.overflowed && !run.aborting) return;
        staging.add(from, records);
        advance();
    }

    /** Commits or aborts the epoch under way, as the state says. Call before the replicas look at that state. */
    public void settle() {
        if (routingVersion != state.routingVersion()) {
            routingVersion = state.routingVersion();
            opened = null;
            staging.clear();
        }
        Run ending = run;
        if (ending == null) return;
        if (state.recentlyCommitted(ending.epoch())) {
            release(ending);
            ending.lineage.committed(context.now());
            staging.dropOvertaken(state);
        } else if (ending.routingVersion != routingVersion) {
            abort(ending);
        }
    }

    private void abort(Run ending) {
        if (ending.jobVersion != state.job().number()) programs.restartUnless(() -> !ending.equals(run));
        if (ending.aborting) return;
        ending.aborting = true;
        replicas.prepared();
        if (!ending.readingPiece) takeBack(ending);
    }

    private void takeBack(Run ending) {
        ending.work.abort(() -> context.host().execute(() -> {
            release(ending);
            released.run();
        }));
    }

    private void release(Run ending) {
        ending.replicas.forEach(replica -> replica.inEpoch(false));
        run = null;
    }

    public void advance() {
        if (run == null && opened != null && opened.version() <= state.version() && programs.ready()) {
            if (!takenOver.getAsBoolean()) {
                awaitsTakeover = true;
                return;
            }
            takeoverNanos = awaitsTakeover ? context.now() - openedNanos : 0;
            if (opened.epoch().epoch() == state.nextEpoch()) run = begin(opened);
            opened = null;
            if (run != null && run.open.shuffleBudget().work() == ShuffleBudget.Work.PIECE) readPiece(run);
        }
        Run current = run;
        if (current == null || current.aborting || hasOverflowed(current)) return;
        if (current.running || current.round == current.rounds) return;
        Optional<List<byte[]>> input = current.input.take(staging);
        if (input.isEmpty()) return;
        // A batch that is only stored is no larger than when it came.
        if (current.round == 0 && current.open.shuffleBudget().work() != ShuffleBudget.Work.STORE)
            current.firstInputBytes =
                    input.get().stream().mapToLong(block -> block.length).sum();
        if (hasOverflowed(current)) return;
        current.waitedNanos = takeoverNanos + current.input.waitedNanos();
        current.running = true;
        current.work.round(input.get(), output -> ran(current, output));
    }

    private void readPiece(Run current) {
        Replica holder = replicas.serving(StoredBatch.PARTITION);
        if (holder == null) return;
        var task = new PieceTask(state, current.open);
        Program program = programs.current();
        Rows rows = holder.rows();
        current.readingPiece = true;
        context.workers().run(Workers.Urgency.BARRIER, () -> task.run(program, rows), blocks -> {
            current.readingPiece = false;
            current.pieceBytes = task.madeBytes();
            if (current.aborting) takeBack(current);
            else if (!hasOverflowed(current)) sender.shuffle(current.grid, current.epoch(), 0, blocks);
        });
    }

    /** Tells the controller, once, if a round has made or brought more than the epoch allows. */
    private boolean hasOverflowed(Run current) {
        // Small records can make wide rows. Each beat looks, so that one round cannot fill the machine.
        if (current.running && PieceBudget.nearTheLimit(context))
            current.newRowBytes = context.ports().engine().memoryBytes() - current.firstRowBytes;
        if (!current.overflowed
                && peakBytes(current) > current.open.shuffleBudget().mostBytes()) {
            current.overflowed = true;
            context.tellController(new ToController.Overflowed(current.epoch()));
        }
        return current.overflowed;
    }

    private long peakBytes(Run current) {
        // The first round may bring twice as much: the senders' quotas fill one round, and each may overdraw by a
        // batch.
        long shuffled = Math.max(
                Math.max(current.pieceBytes, current.firstInputBytes / 2),
                Math.max(current.work.peakBytes(), staging.peakBytes(current.epoch())));
        return Math.max(shuffled, current.newRowBytes);
    }

    private Run begin(ToExecutor.Open open) {
        long epoch = open.epoch().epoch();
        Cut cut = updates.cut(epoch, open.shuffleBudget().work());
        // An update must not fall between two events of one batch.
        if (open.shuffleBudget().work() == ShuffleBudget.Work.PIECE) cut = Cut.none(state.partitions());
        List<Replica> owned = replicas.serving();
        Layout layout = state.layout();
        if (groups == null || !groups.isOf(layout, owned)) groups = new PartitionGroups(context, owned);
        List<Program.Task> tasks = new ArrayList<>(owned.size());
        for (Replica replica : owned) replica.inEpoch(true);
        for (Replica replica : owned) tasks.add(new Program.Task(replica.rows(), cut.bodies(replica.partition())));
        replicas.preparing(epoch);
        Program program = programs.current();
        return new Run(
                context,
                open,
                program.rounds(),
                groups,
                cut,
                program.begin(epoch, open.epoch().timeMillis(), tasks, layout.routing(), context.workers()),
                replicator);
    }

    private void ran(Run current, List<byte[]> output) {
        if (current.aborting) return;
        if (hasOverflowed(current)) return;
        current.running = false;
        if (current.round++ == 0) current.ranNanos = context.now();
        if (current.round == current.rounds) {
            // Pieces keep their place before the updates that come meanwhile, so giving way would not help.
            if (current.open.shuffleBudget().work() == ShuffleBudget.Work.ALL
                    && updates.mustGoBefore(current.open.epoch()))
                context.tellController(new ToController.GaveWay(current.epoch()));
            else prepare(current);
            return;
        }
        current.input = current.input.next();
        sender.shuffle(current.grid, current.epoch(), current.round, output);
        // After the blocks, which share the links with it, and which the other owners wait for.
        current.sender.flush();
        advance();
    }

    private void prepare(Run current) {
        EpochRun.Result result = current.work.result();
        long taken = current.lineage.takenUpdates();
        var prepared = new ToController.Prepared(
                current.epoch(),
                current.lineage.touched(),
                taken,
                result.deadLetters(),
                result.timers(),
                crowded(result.timers().waiting()),
                result.hotKeys(),
                peakBytes(current),
                taken < current.updates.size(),
                result.dueLeft(),
                current.open.shuffleBudget().mayLeaveWork() ? current.lineage.lastUpdates() : List.of(),
                outputDeadlines(current.open.epoch()));
        current.sender.finish(() -> {
            if (current.aborting) return;
            onPrepared.run();
            context.tellController(
                    new ToController.Ran(current.epoch(), current.waitedNanos + context.now() - current.ranNanos));
            context.tellController(prepared);
            replicas.prepared();
        });
    }

    private List<OutputDeadline> outputDeadlines(CommittedEpoch epoch) {
        IntFunction<@Nullable Rows> owned = partition -> {
            Replica replica = replicas.serving(partition);
            return replica == null ? null : replica.rows();
        };
        return OutputDeadline.read(state.job().catalog(), state.partitions(), owned, epoch.epoch(), epoch.timeMillis());
    }

    /** Waiting records may take as much memory as they leave free. The rest is for input under way, and for the slow streams' rows. */
    private boolean crowded(EpochRun.Waiting waiting) {
        return waiting.keyCrowded() || (waiting.bytes() > 0 && context.host().memoryPressureWith(waiting.bytes()) >= 1);
    }
}
