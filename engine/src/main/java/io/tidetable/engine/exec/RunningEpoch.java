package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.engine.input.Gatherer;
import io.tidetable.engine.input.Slices;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.shuffle.Inbox;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.shuffle.Runs;
import io.tidetable.engine.task.DueWorkBudget;
import io.tidetable.engine.task.EpochTimers;
import io.tidetable.engine.task.TaskState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One epoch on one node. In each round every worker takes slices until none is left, combining over all that it takes.
 * Apart from {@link #work} and {@link #join}, all of this belongs to the protocol thread.
 */
final class RunningEpoch implements EpochRun {
    /** What one worker made in a round. */
    private record WorkerOutput(List<byte[]> segments, HotKeys hotKeys) {}

    private final CompiledProgram program;
    private final long epoch;
    private final List<TaskState> tasks;
    private final List<Slices.Slice> slices;
    private final BitSet partitions = new BitSet();
    private final Routing routing;
    private final Workers workers;
    private final HotKeys hotKeys;
    private final EpochTimers timers;
    private final List<Runnable> waitingForAbort = new ArrayList<>();

    /** By partition. The workers fill it in the last round. */
    private final @Nullable Outcome[] outcomes;

    private final LongAdder deadLetters = new LongAdder();
    private Listener listener = new Listener() {};
    private ShuffleBudget shuffleBudget = ShuffleBudget.UNLIMITED;
    private RoundBudget latest = RoundBudget.unlimited();
    private long peakBytes;
    private int rounds;
    private int running;
    private boolean aborted;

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
    public void limit(ShuffleBudget shuffleBudget) {
        this.shuffleBudget = shuffleBudget;
    }

    @Override
    public long peakBytes() {
        return peakBytes;
    }

    @Override
    public void inform(TimeNews news) {
        timers.news = news;
    }

    @Override
    public void succeed(long parentMillis) {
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
        RoundBudget budget = new RoundBudget(shuffleBudget);
        latest = budget;
        Inbox inbox = new Inbox(blocks, program.plan.version(), partitions);
        timers.watermarks.hear(inbox);
        Queue<Slices.Slice> waiting = new ConcurrentLinkedQueue<>(slices);
        int count = Math.min(workers.count(), slices.size());
        Queue<WorkerOutput> outputs = new ConcurrentLinkedQueue<>();
        AtomicInteger working = new AtomicInteger(count);
        Function<Queue<Slices.Slice>, List<byte[]>> task = share -> {
            outputs.add(program.inScratch(scratch -> work(scratch, round, inbox, share, budget)));
            return working.decrementAndGet() > 0 || budget.overflowed() ? List.of() : join(List.copyOf(outputs));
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

    private void dealBudgets() {
        timers.limit(shuffleBudget);
        DueWorkBudget expiries = new DueWorkBudget(shuffleBudget);
        for (TaskState task : tasks) task.expiries = expiries;
    }

    @Override
    public Result result() {
        if (aborted || running > 0 || rounds < program.rounds())
            throw new IllegalStateException("the epoch has not finished");
        Timers timed = timers.report(tasks.isEmpty() ? 0 : tasks.getFirst().timeMillis);
        program.timerCounts.add(timed);
        return new Result(
                Arrays.stream(outcomes).filter(Objects::nonNull).toList(),
                deadLetters.sum(),
                timed,
                hotKeys.report(program.plan, (double) tasks.size() / program.partitions),
                timers.dueKeys.heldAnyBack() || timers.sequenced.heldAnyBack());
    }

    @Override
    public void abort(Runnable done) {
        aborted = true;
        latest.end();
        waitingForAbort.add(done);
        if (running == 0) dropVersions();
    }

    private WorkerOutput work(
            WorkerScratch scratch, int round, Inbox inbox, Queue<Slices.Slice> waiting, RoundBudget budget) {
        scratch.foldExecutor.checkNext();
        scratch.shuffle.spend(budget);
        Runs runs = inbox.runs();
        while (!budget.overflowed()) {
            Slices.Slice slice = waiting.poll();
            if (slice == null) break;
            for (TaskState task : slice.tasks()) run(scratch, task, round, runs);
            // An overflow cuts a task short, and its lineage would not replay.
            if (budget.overflowed()) break;
            for (TaskState task : slice.tasks()) report(task, round);
        }
        HotKeys found = new HotKeys(program.plan.tables().size());
        scratch.hotKeys.moveTo(found);
        if (round + 1 < program.rounds()) return new WorkerOutput(scratch.shuffle.seal(routing), found);
        scratch.shuffle.endRound();
        return new WorkerOutput(List.of(), found);
    }

    private void run(WorkerScratch scratch, TaskState task, int round, Runs runs) {
        scratch.activity.progress();
        Gatherer.Input input = scratch.gatherer.gather(runs, round, task.partition.partition());
        long start = System.nanoTime();
        task.partition.write(() -> {
            if (round == 0) timers.prepare(task, program::unfired);
            if (round == 0)
                task.partition.prepareFor(epoch, task.updatesMillis, program.plan::reportedAfter, program::unfired);
            task.inputs.add(scratch.foldExecutor.run(task, round, input));
            if (round + 1 == program.rounds()) timers.finish(task);
        });
        task.busyNanos += System.nanoTime() - start;
    }

    /** Tells the listener what the task has done in the round. */
    private void report(TaskState task, int round) {
        int partition = task.partition.partition();
        if (round + 1 < program.rounds()) {
            if (round == 0 && task.records > 0) listener.ranFirstRound(partition, task.inputs.getFirst());
            return;
        }
        task.partition.noteRecords(task.records);
        if (task.deadLetters > 0) deadLetters.add(task.deadLetters);
        if (task.records == 0 && task.takenUpdates == 0) return;
        var outcome = new Outcome(
                partition,
                task.inputs,
                task.digests(),
                task.takenUpdates,
                task.unapplied,
                task.records,
                task.busyNanos);
        outcomes[partition] = outcome;
        listener.finished(outcome);
    }

    /** One block for each node, out of every worker's segments. The worker that ends last makes them. */
    private List<byte[]> join(List<WorkerOutput> outputs) {
        for (WorkerOutput output : outputs) output.hotKeys.moveTo(hotKeys);
        List<byte[]> blocks = new ArrayList<>();
        for (int node = 0; node < outputs.getFirst().segments.size(); node++) {
            int bytes = 0;
            for (WorkerOutput output : outputs) bytes += output.segments.get(node).length;
            ByteBuffer block = ByteBuffer.allocate(bytes);
            for (WorkerOutput output : outputs) block.put(output.segments.get(node));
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
