package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.spill.Spill;
import io.tidetable.core.spi.spill.SpillException;
import io.tidetable.engine.input.Gatherer;
import io.tidetable.engine.input.Slices;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.shuffle.Inbox;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.shuffle.Runs;
import io.tidetable.engine.task.EpochTimers;
import io.tidetable.engine.task.Expiries;
import io.tidetable.engine.task.TaskOrigins;
import io.tidetable.engine.task.TaskState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One epoch on one node. In each round every worker takes slices until none is left, combining over all that it takes.
 * Apart from {@link #work} and {@link #join}, all of this belongs to the protocol thread.
 */
final class RunningEpoch implements EpochRun {
    /** What one worker made in a round. */
    private record WorkerOutput(List<byte[]> segments, HotKeys hotKeys) {}

    private static final Listener NOBODY = new Listener() {};

    /** A section of lineage takes this part of a round's memory. */
    private static final int SECTION_DIVISOR = 8;

    private final CompiledProgram program;
    private final long epoch;
    private final List<TaskState> tasks;
    private final List<Slices.Slice> slices;
    private final BitSet partitions = new BitSet();
    private final BitSet requiredOutcomes = new BitSet();
    private final Routing routing;
    private final Workers workers;
    private final HotKeys hotKeys;
    private final EpochTimers timers;
    private final List<Runnable> waitingForAbort = new ArrayList<>();

    /** By partition. The workers fill it in the last round. */
    private final @Nullable Outcome[] outcomes;

    private final LongAdder deadLetters = new LongAdder();
    private Listener listener = NOBODY;
    private ShuffleBudget shuffleBudget = ShuffleBudget.UNLIMITED;
    private RoundBudget latest = RoundBudget.unlimited();
    private long memoryBytes = Long.MAX_VALUE;
    private @Nullable Spill spill;
    private List<Block> fetched = List.of();
    private long peakBytes;
    private int rounds;
    private int running;
    private volatile boolean aborted;

    RunningEpoch(
            CompiledProgram program,
            long epoch,
            long timeMillis,
            List<Program.Task> given,
            Routing routing,
            Workers workers) {
        this.program = program;
        this.epoch = epoch;
        this.routing = routing;
        this.workers = workers;
        var byPartition = new Program.Task[program.partitions];
        // In a loop of its own, so that the partitions' cache misses overlap.
        for (Program.Task task : given) byPartition[task.rows().partition()] = task;
        tasks = new ArrayList<>(given.size());
        int tables = program.plan.tables().size();
        for (int partition = 0; partition < byPartition.length; partition++) {
            if (byPartition[partition] == null) continue;
            partitions.set(partition);
            tasks.add(new TaskState(byPartition[partition], epoch, timeMillis, TaskState.Mode.LIVE, tables));
        }
        outcomes = new Outcome[program.partitions];
        timers = new EpochTimers(program.plan, tasks.size());
        slices = Slices.of(tasks, workers.count());
        hotKeys = new HotKeys(program.plan.tables().size());
    }

    @Override
    public void listen(Listener listener) {
        this.listener = listener;
    }

    @Override
    public void limit(ShuffleBudget shuffleBudget, long memoryBytes, Spill spill) {
        this.memoryBytes = memoryBytes;
        this.spill = spill;
        this.shuffleBudget = shuffleBudget;
    }

    @Override
    public long peakBytes() {
        return peakBytes;
    }

    @Override
    public void inform(CopyNews news) {
        for (TaskState task : tasks) task.copies = news;
    }

    @Override
    public void inform(TimeNews news) {
        timers.news = news;
    }

    @Override
    public void requireOutcome(int partition) {
        requiredOutcomes.set(partition);
    }

    @Override
    public void pace(long intervalMillis) {
        timers.intervalMillis = intervalMillis;
    }

    @Override
    public void succeed(long parentMillis) {
        timers.parentMillis = parentMillis;
        if (!program.plan.rowsMayExpire()) return;
        for (TaskState task : tasks)
            if (!task.updates.isEmpty()) task.updatesMillis = Math.min(parentMillis, task.timeMillis);
    }

    @Override
    public void round(List<byte[]> blocks, Consumer<List<byte[]>> then) {
        if (aborted) return;
        if (running > 0 || rounds == program.rounds()) throw new IllegalStateException("no round is due");
        int round = rounds++;
        if (round == 0) dealBudgets();
        RoundBudget budget = nextBudget();
        Inbox inbox = new Inbox(blocks, fetched, program.plan.version(), partitions);
        fetched = List.of();
        timers.watermarks.hear(inbox);
        Queue<Slices.Slice> waiting = new ConcurrentLinkedQueue<>(slices);
        int count = Math.min(workers.count(), slices.size());
        Queue<WorkerOutput> outputs = new ConcurrentLinkedQueue<>();
        AtomicInteger working = new AtomicInteger(count);
        Function<Queue<Slices.Slice>, List<byte[]>> task = share -> {
            inScratch(budget, scratch -> work(scratch, round, inbox, share, budget))
                    .ifPresent(outputs::add);
            return working.decrementAndGet() > 0 || aborted || budget.overflowed()
                    ? List.of()
                    : join(List.copyOf(outputs), budget);
        };
        List<byte[]> joined = new ArrayList<>();
        running = count;
        Consumer<List<byte[]>> collect = made -> {
            joined.addAll(made);
            if (--running > 0) return;
            peakBytes = Math.max(peakBytes, budget.peakBytes());
            if (aborted) dropVersions();
            else if (budget.overflowed()) then.accept(List.of());
            else then.accept(timers.watermarks.addTo(round, joined));
        };
        if (count > 1 && Slices.firstDominates(slices)) {
            Queue<Slices.Slice> longest = new ArrayDeque<>(List.of(waiting.remove()));
            workers.runLongest(() -> task.apply(longest), collect);
            count--;
        }
        for (int i = 0; i < count; i++) workers.run(Workers.Urgency.BARRIER, () -> task.apply(waiting), collect);
    }

    @Override
    public void read(Program.Unread batch, Consumer<List<byte[]>> then) {
        if (aborted) return;
        RoundBudget budget = nextBudget();
        Supplier<List<byte[]>> task = () -> inScratch(budget, scratch -> {
                    scratch.shuffle.spend(budget);
                    scratch.reader.read(batch, shuffleBudget.origins());
                    return new WorkerOutput(
                            scratch.shuffle.seal(routing),
                            new HotKeys(program.plan.tables().size()));
                })
                .map(output -> join(List.of(output), budget))
                .orElse(List.of());
        running = 1;
        workers.run(Workers.Urgency.BARRIER, task, made -> {
            running = 0;
            peakBytes = budget.peakBytes();
            if (aborted) dropVersions();
            else then.accept(made);
        });
    }

    @Override
    public List<List<Block>> takeHeld() {
        return latest.takeHeld();
    }

    @Override
    public void supply(List<Block> blocks) {
        fetched = blocks;
    }

    private RoundBudget nextBudget() {
        latest = new RoundBudget(shuffleBudget.mostBytes(), memoryBytes, spill, routing);
        return latest;
    }

    /** On a worker. The round ends if spilled records cannot be read, and the {@link Spill} then says why. Stored rows are gone only after an abort. */
    private Optional<WorkerOutput> inScratch(RoundBudget budget, Function<WorkerScratch, WorkerOutput> work) {
        try {
            return Optional.of(program.inScratch(work));
        } catch (SpillException | Rows.GoneException _) {
            budget.end();
            return Optional.empty();
        }
    }

    private void dealBudgets() {
        timers.lastDueRound = shuffleBudget.lastDueRound();
        boolean alike = shuffleBudget.origins().equals(Origins.ALL);
        for (TaskState task : tasks) {
            task.takesExpiries = shuffleBudget.lastDueRound() >= 0;
            if (!alike) task.origins = new TaskOrigins(shuffleBudget.origins());
        }
    }

    @Override
    public Result result() {
        if (aborted || running > 0 || rounds < program.rounds() || latest.overflowed())
            throw new IllegalStateException("the epoch has not finished");
        Timers timed = timers.report(tasks.isEmpty() ? 0 : tasks.getFirst().timeMillis);
        if (!shuffleBudget.origins().trial()) program.timerCounts.add(timed);
        return new Result(
                Arrays.stream(outcomes).filter(Objects::nonNull).toList(),
                deadLetters.sum(),
                timed,
                hotKeys.report(program.plan, (double) tasks.size() / program.partitions),
                timers.dueLeft,
                shuffleBudget.origins().equals(Origins.CENSUS) ? metOrigins() : List.of());
    }

    private List<Long> metOrigins() {
        return tasks.stream()
                .flatMapToLong(task -> Objects.requireNonNull(task.origins).all())
                .boxed()
                .toList();
    }

    @Override
    public void abort(Runnable done) {
        aborted = true;
        waitingForAbort.add(done);
        if (running == 0) dropVersions();
    }

    @Override
    public void cutShort() {
        latest.end();
    }

    private WorkerOutput work(
            WorkerScratch scratch, int round, Inbox inbox, Queue<Slices.Slice> waiting, RoundBudget budget) {
        scratch.foldExecutor.checkNext();
        scratch.shuffle.spend(budget);
        Runs runs = inbox.runs();
        while (!aborted && !budget.overflowed()) {
            Slices.Slice slice = waiting.poll();
            if (slice == null) break;
            // The lineage of a whole slice of spilled input might not fit in memory.
            if (runs.anySpilled())
                slice.tasks().forEach(task -> runAndReport(scratch, List.of(task), round, runs, budget));
            else runAndReport(scratch, slice.tasks(), round, runs, budget);
        }
        HotKeys found = new HotKeys(program.plan.tables().size());
        scratch.hotKeys.moveTo(found);
        if (round + 1 < program.rounds()) return new WorkerOutput(scratch.shuffle.seal(routing), found);
        scratch.shuffle.endRound();
        return new WorkerOutput(List.of(), found);
    }

    private void runAndReport(WorkerScratch scratch, List<TaskState> some, int round, Runs runs, RoundBudget budget) {
        for (TaskState task : some) run(scratch, task, round, runs, budget);
        // An overflow cuts a task short, and its lineage would not replay.
        if (!budget.overflowed()) for (TaskState task : some) report(task, round);
    }

    private void run(WorkerScratch scratch, TaskState task, int round, Runs runs, RoundBudget budget) {
        scratch.activity.progress();
        int partition = task.partition.partition();
        Gatherer.Input input = runs.anySpilled()
                ? scratch.gatherer.gatherSpilled(runs, round, partition, budget, listener::hasRoom)
                : scratch.gatherer.gather(runs, round, partition);
        long start = System.nanoTime();
        task.partition.write(() -> {
            if (round == 0) {
                timers.prepare(task, program::unfired);
                task.partition.prepareFor(epoch, task.updatesMillis, program.plan::reportedAfter, program::unfired);
                if (!program.beingRestored) Expiries.findPrompt(task, program.plan.watches(), program::unfired);
            }
            task.inputs.add(scratch.foldExecutor.run(task, round, input, memoryBytes / SECTION_DIVISOR, listener));
            if (round + 1 == program.rounds()) timers.finish(task);
        });
        task.busyNanos += System.nanoTime() - start;
    }

    /** Tells the listener what the task has done in the round. */
    private void report(TaskState task, int round) {
        int partition = task.partition.partition();
        if (round + 1 < program.rounds()) {
            if (task.records > 0 && listener.ranRound(partition, round, task.inputs.get(round)))
                task.inputs.set(round, new byte[0]);
            return;
        }
        task.partition.noteRecords(task.records);
        if (task.deadLetters > 0) deadLetters.add(task.deadLetters);
        if (task.records == 0 && task.updates.isEmpty() && !requiredOutcomes.get(partition)) return;
        var outcome = new Outcome(
                partition, List.copyOf(task.inputs), task.digests(), task.unapplied, task.records, task.busyNanos);
        task.inputs.clear();
        if (listener.equals(NOBODY)) outcomes[partition] = outcome;
        listener.finished(outcome);
    }

    /** One block for each node, out of every worker's segments. The worker that ends last makes them. */
    private List<byte[]> join(List<WorkerOutput> outputs, RoundBudget budget) {
        for (WorkerOutput output : outputs) output.hotKeys.moveTo(hotKeys);
        List<byte[]> blocks = new ArrayList<>();
        for (int node = 0; node < outputs.getFirst().segments.size(); node++) {
            int bytes = 0;
            for (WorkerOutput output : outputs) bytes += output.segments.get(node).length;
            boolean unasked = bytes <= budget.unaskedBytes();
            ByteBuffer block = ByteBuffer.allocate(unasked ? bytes : 0);
            for (WorkerOutput output : outputs) {
                byte[] segment = output.segments.get(node);
                if (unasked) block.put(segment);
                else if (segment.length > 0) budget.hold(node, Block.of(segment));
            }
            blocks.add(block.array());
        }
        return blocks;
    }

    private void dropVersions() {
        AtomicInteger next = new AtomicInteger();
        int count = workers.count();
        running = count;
        for (int i = 0; i < count; i++) {
            workers.run(
                    Workers.Urgency.BARRIER,
                    () -> {
                        for (int task; (task = next.getAndIncrement()) < tasks.size(); )
                            tasks.get(task).partition.abort(epoch);
                        return true;
                    },
                    _ -> {
                        if (--running > 0) return;
                        List<Runnable> waiting = List.copyOf(waitingForAbort);
                        waitingForAbort.clear();
                        waiting.forEach(Runnable::run);
                    });
        }
    }
}
