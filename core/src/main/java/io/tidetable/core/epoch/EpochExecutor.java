package io.tidetable.core.epoch;

import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.ingest.BlockSender;
import io.tidetable.core.ingest.LargeBatch;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.shuffle.BlockFetcher;
import io.tidetable.core.shuffle.EarlyRelay;
import io.tidetable.core.shuffle.Grid;
import io.tidetable.core.shuffle.HeldBlocks;
import io.tidetable.core.shuffle.LargeBlocks;
import io.tidetable.core.shuffle.RoundInput;
import io.tidetable.core.shuffle.Staging;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.OutputDeadline;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.spill.Spill;
import io.tidetable.core.wal.Cut;
import io.tidetable.core.wal.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs epochs over this node's partitions, one at a time.
 *
 * <pre>
 * opened -> waiting for takeovers -> (waiting for a large batch -> reading it), if the epoch has one
 *        -> (waiting for blocks -> fetching held ones -> running) for each round -> saving lineage -> prepared -> committed
 * any of these before prepared -> overflowed, when a round is over the {@link ShuffleBudget}, or memory or disk has no room
 * running -> given way, when an update that came meanwhile must go first
 * any of these -> aborting -> dropped, when the routing version changes
 * </pre>
 */
public final class EpochExecutor {
    /** For so long an aborted epoch's running tasks may end by themselves. Most take a few milliseconds. */
    private static final long TASK_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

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
        final RowGrowth rows;
        final Spill spill;
        final HeldBlocks held;
        RoundInput input;

        @Nullable
        BlockFetcher fetcher;

        long firstInputBytes;
        long waitedNanos;
        long ranNanos;
        long roundBeganNanos;
        long busyNanos;
        int round;
        boolean readsBatch;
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
                RowGrowth rows,
                HistoryReplicator replicator) {
            routingVersion = context.state().routingVersion();
            jobVersion = context.state().job().number();
            this.rows = rows;
            spill = new Spill(context.ports().spillFiles());
            held = new HeldBlocks(context);
            readsBatch = open.shuffleBudget().work().readsBatch();
            grid = new Grid(context.state().layout().owners());
            input = RoundInput.first(context, grid, open);
            this.open = open;
            this.rounds = rounds;
            replicas = groups.replicas();
            this.updates = updates;
            this.work = work;
            sender = new LineageSender(
                    context,
                    replicator,
                    groups.count(),
                    spill,
                    open.shuffleBudget().origins().trial());
            lineage = new EpochLineage(context, open.epoch(), rounds, updates, groups, sender, rows);
            work.listen(lineage);
            work.inform(open.time());
            work.pace(TimeUnit.NANOSECONDS.toMillis(context.state().intervalNanos()));
            work.inform(FeedGate.newsOf(context.state()));
            work.succeed(context.state().recent(1).getFirst().timeMillis());
            work.limit(open.shuffleBudget(), context.tuning().shuffleBytes(), spill);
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
    private final LargeBlocks largeBlocks;
    private final BlockSender sender;
    private EarlyRelay earlyRelay;
    private Runnable onPrepared = () -> {};
    private long routingVersion;
    private ToExecutor.@Nullable Open opened;
    private long openedNanos;
    private boolean awaitsTakeover;

    /** For how long the epoch under way waited for that, which must not count as this node being slow. */
    private long takeoverNanos;

    private @Nullable PartitionGroups groups;
    private @Nullable RowGrowth growth;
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
        largeBlocks = new LargeBlocks(state, context.self(), context.ports().engine()::split);
        sender = new BlockSender(context);
        earlyRelay = new EarlyRelay(context, staging);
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

    public void keep(Peer from, long sendersRoutingVersion, ToExecutor.ToKeeper message) {
        largeBlocks.receive(from, sendersRoutingVersion, message);
    }

    public void stage(Peer from, ToExecutor.Records records) {
        if (records instanceof ToExecutor.Withdrawal withdrawal) largeBlocks.withdraw(from, withdrawal);
        // The epoch is about to be aborted, and keeping its blocks could take any amount of memory.
        if (run != null && run.overflowed && !run.aborting) return;
        staging.add(from, records);
        if (records instanceof ToExecutor.Blocks blocks) earlyRelay.offered(from, blocks.offer());
        advance();
    }

    public void answer(Peer from, ToExecutor.FetchBlock fetch) {
        if (run != null && run.epoch() == fetch.epoch()) run.held.answer(from, fetch);
    }

    public void fetched(Peer from, ToExecutor.FetchedBlock block) {
        if (run != null && run.epoch() == block.epoch() && run.fetcher != null)
            run.fetcher.arrived(from, block, this::advance);
    }

    /**
     * Commits or aborts the epoch under way, as the state says. Call before the replicas look at that state.
     *
     * @return whether that epoch is now the newest committed one
     */
    public boolean settle() {
        if (routingVersion != state.routingVersion()) {
            routingVersion = state.routingVersion();
            opened = null;
            staging.clear();
            largeBlocks.rerouted();
            earlyRelay = new EarlyRelay(context, staging);
        }
        Run ending = run;
        if (ending == null) return false;
        if (state.recentlyCommitted(ending.epoch())) {
            release(ending);
            context.host().passed(EpochStep.COMMITTED, ending.epoch(), 0);
            ending.lineage.committed(context.now());
            staging.dropOvertaken(state);
            largeBlocks.dropOvertaken();
        } else if (ending.routingVersion != routingVersion) {
            abort(ending);
        }
        return ending.epoch() == state.committed();
    }

    private void abort(Run ending) {
        if (ending.jobVersion != state.job().number()) programs.restartUnless(() -> !ending.equals(run));
        if (ending.aborting) return;
        ending.aborting = true;
        replicas.prepared();
        ending.work.abort(() -> context.host().execute(() -> {
            release(ending);
            released.run();
        }));
        if (ending.overflowed) ending.work.cutShort();
        else if (ending.running) context.host().after(TASK_GRACE_NANOS, ending.work::cutShort);
    }

    private void release(Run ending) {
        ending.replicas.forEach(replica -> replica.inEpoch(false));
        run = null;
        if (ending.spill.size() == 0) return;
        context.workers()
                .runApart(
                        () -> {
                            ending.spill.close();
                            return true;
                        },
                        _ -> {});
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
        }
        Run current = run;
        if (current == null || current.aborting || hasOverflowed(current)) return;
        if (current.running || current.round == current.rounds) return;
        Optional<List<byte[]>> input = current.input.take(staging, largeBlocks);
        if (input.isEmpty()) return;
        if (current.readsBatch) readBatch(current, input.get());
        else runRound(current, input.get());
    }

    private void readBatch(Run current, List<byte[]> blocks) {
        Peer reader = current.grid.owners().get(LargeBatch.reader(state.layout().routing()));
        current.readsBatch = false;
        current.input = current.input.next(List.of(reader));
        if (!reader.equals(context.self())) {
            advance();
            return;
        }
        current.running = true;
        Program.Unread batch =
                state.arrears().batch().map(this::unread).orElseGet(() -> LargeBatch.in(blocks.getFirst()));
        current.work.read(batch, output -> {
            if (current.aborting || hasOverflowed(current)) return;
            current.running = false;
            shuffle(current, output);
        });
    }

    private Program.Unread unread(StoredBatch batch) {
        return new Program.Stored(
                batch.stream().source(),
                batch.stream().name(),
                batch.offset(),
                batch.applied(),
                Objects.requireNonNull(replicas.serving(StoredBatch.PARTITION)).rows(),
                // An accepted replay puts the head above the committed epoch, and rows loaded from its checkpoint have
                // no earlier one.
                Math.max(state.committed(), state.head(StoredBatch.PARTITION)),
                state.committedMillis());
    }

    private void runRound(Run current, List<byte[]> blocks) {
        if (current.fetcher == null) {
            if (current.round == 0) current.firstInputBytes = bytesOf(blocks);
            if (hasOverflowed(current)) return;
            current.fetcher = new BlockFetcher(context, current.input, staging, current.held, current.spill);
        }
        Optional<List<Block>> fetched = current.fetcher.advance();
        if (fetched.isEmpty()) return;
        current.fetcher = null;
        current.waitedNanos = takeoverNanos + current.input.waitedNanos();
        current.running = true;
        context.host().passed(EpochStep.HAS_INPUT, current.epoch(), bytesOf(blocks));
        current.roundBeganNanos = context.now();
        current.work.supply(fetched.get());
        current.work.round(blocks, output -> ran(current, output));
    }

    private static long bytesOf(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }

    /** Tells the controller, once, if this node cannot finish the epoch. */
    private boolean hasOverflowed(Run current) {
        if (current.overflowed) return true;
        String lack = lack(current);
        // Read tasks' blocks never spill. Their senders' quotas fill one round, and each sender may overdraw by a
        // batch.
        current.overflowed = !lack.isEmpty()
                || current.firstInputBytes / 2 > context.tuning().shuffleBytes()
                || peakBytes(current) > current.open.shuffleBudget().mostBytes();
        if (current.overflowed) context.tellController(new ToController.Overflowed(current.epoch(), lack));
        return current.overflowed;
    }

    /** Each beat asks, so that one round cannot fill the machine. */
    private String lack(Run current) {
        String node = context.self().name();
        if (current.running && !current.rows.hasRoom())
            return "memory on " + node + ". Add nodes, raise memory-limit, or deploy a job that makes less";
        return current.spill
                .failure()
                .map(why -> "the disk of " + node + ", where spilling has failed: " + why)
                .orElse("");
    }

    private long peakBytes(Run current) {
        return Math.max(
                current.firstInputBytes / 2, Math.max(current.work.peakBytes(), staging.peakBytes(current.epoch())));
    }

    private Run begin(ToExecutor.Open open) {
        long epoch = open.epoch().epoch();
        Cut cut = updates.cut(epoch, open.shuffleBudget().work());
        List<Replica> owned = replicas.serving();
        Layout layout = state.layout();
        if (groups == null || !groups.isOf(layout, owned)) groups = new PartitionGroups(context, owned);
        List<Program.Task> tasks = new ArrayList<>(owned.size());
        for (Replica replica : owned) replica.inEpoch(true);
        for (Replica replica : owned) tasks.add(new Program.Task(replica.rows(), cut.bodies(replica.partition())));
        replicas.preparing(epoch);
        Program program = programs.current();
        growth = new RowGrowth(context, growth, updates.pendingBytes());
        EpochRun work = program.begin(epoch, open.epoch().timeMillis(), tasks, layout.routing(), context.workers());
        for (Replica replica : owned) if (replica.needsNewHead()) work.requireOutcome(replica.partition());
        var begun = new Run(context, open, program.rounds(), groups, cut, work, growth, replicator);
        earlyRelay.opened(begun.grid, open);
        return begun;
    }

    private void ran(Run current, List<byte[]> output) {
        if (current.aborting) return;
        if (hasOverflowed(current)) return;
        current.running = false;
        context.host().passed(EpochStep.RAN_ROUND, current.epoch(), 0);
        current.busyNanos += context.now() - current.roundBeganNanos;
        if (current.round++ == 0) current.ranNanos = context.now();
        if (current.round == current.rounds) {
            if (mayGiveWay(current.open.shuffleBudget()) && updates.mustGoBefore(current.open.epoch()))
                context.tellController(new ToController.GaveWay(current.epoch()));
            else prepare(current);
            return;
        }
        current.input = current.input.next(current.grid.owners());
        shuffle(current, output);
    }

    /** A trial never commits, and an earlier release's batch keeps its place before all updates. */
    private static boolean mayGiveWay(ShuffleBudget budget) {
        return !budget.origins().trial() && budget.work() != ShuffleBudget.Work.RELEASED_BATCH;
    }

    /** Sends what this node has made for the input that it now waits for. */
    private void shuffle(Run current, List<byte[]> output) {
        int round = current.input.round();
        List<List<Integer>> held = current.held.hold(current.grid.owners(), round, current.work.takeHeld());
        sender.shuffle(current.grid, current.epoch(), round, output, held);
        // After the blocks, which share the links with it, and which the other owners wait for.
        current.sender.flush();
        advance();
    }

    private void prepare(Run current) {
        EpochRun.Result result = current.work.result();
        var prepared = new ToController.Prepared(
                current.epoch(),
                current.lineage.touched(),
                current.updates.size(),
                result.deadLetters(),
                result.timers(),
                crowded(result.timers().waiting()),
                result.hotKeys(),
                new ToController.Shuffled(peakBytes(current), current.spill.size(), result.dueLeft(), result.origins()),
                outputDeadlines(current.open.epoch()));
        current.sender.finish(() -> {
            if (current.aborting) return;
            context.host().passed(EpochStep.PREPARED, current.epoch(), current.replicas.size());
            onPrepared.run();
            context.tellController(new ToController.Ran(
                    current.epoch(), current.waitedNanos + context.now() - current.ranNanos, current.busyNanos));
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
