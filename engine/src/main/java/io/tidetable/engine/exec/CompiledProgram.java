package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.RecordedRounds;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.flow.FutureDates;
import io.tidetable.engine.guard.Watchdog;
import io.tidetable.engine.heap.HeapBudget;
import io.tidetable.engine.input.RecordedInput;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.output.ChangeSizes;
import io.tidetable.engine.plan.Downstream;
import io.tidetable.engine.plan.KeyFields;
import io.tidetable.engine.plan.LookUpFold;
import io.tidetable.engine.plan.Overtakers;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.Store;
import io.tidetable.engine.store.timer.UnfiredTimers;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.time.TimerCounts;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.erasure.KeyField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A planned job on one engine. */
public final class CompiledProgram implements Program {
    public final Plan plan;
    final int partitions;

    /** While a restore loads the tables, no timer fires and no expiry is reported, since the job would meet missing rows. */
    final boolean beingRestored;

    final Store store;
    final Watchdog watchdog;
    final TimerCounts timerCounts;

    /** The batch time of the last epoch that this has begun, or 0. */
    volatile long lastTimeMillis;

    final FutureDates futureDates = new FutureDates();

    final ExpiryRules expiry;
    private final IdleScratch idleScratch = new IdleScratch();

    public CompiledProgram(
            Plan plan, int partitions, boolean beingRestored, Store store, Watchdog watchdog, TimerCounts timerCounts) {
        this.plan = plan;
        this.partitions = partitions;
        this.beingRestored = beingRestored;
        this.store = store;
        this.watchdog = watchdog;
        this.timerCounts = timerCounts;
        List<UnfiredTimers> unfired =
                new ArrayList<>(Collections.nCopies(plan.tables().size(), UnfiredTimers.NONE));
        TimerDates.Gap gap = plan.timing().gap();
        for (Timing.Timer timer : plan.timing().timers()) {
            if (!timer.keepsRow()) continue;
            int table = timer.table();
            unfired.set(table, store.withTimer(unfired.get(table), table, timer.field(), timer.sinceMillis(), gap));
        }
        store.learnTimers(plan.version(), plan.timing().deployedMillis(), unfired);
        store.learnTimerFields(plan.version(), timerFields(plan));
        expiry = new ExpiryRules(plan, unfired);
    }

    private static int[][] timerFields(Plan plan) {
        int[][] byTable = new int[plan.tables().size()][];
        Arrays.setAll(
                byTable,
                table -> plan.timing().timers().stream()
                        .filter(timer -> timer.table() == table)
                        .mapToInt(Timing.Timer::field)
                        .toArray());
        return byTable;
    }

    UnfiredTimers unfired(int table) {
        return expiry.unfired(table);
    }

    @Override
    public int rounds() {
        return plan.rounds();
    }

    @Override
    public Routed route(Input input, Routing routing, Budget room) {
        return inScratch(scratch -> scratch.reader.route(input, routing, room));
    }

    @Override
    public List<long[]> eventTimes(Input input) {
        return inScratch(scratch -> scratch.reader.eventTimes(input));
    }

    @Override
    public EpochRun begin(long epoch, long timeMillis, List<Task> tasks, Routing routing, Workers workers) {
        watchdog.nowRunning(plan.version());
        lastTimeMillis = timeMillis;
        return new RunningEpoch(this, epoch, timeMillis, tasks, routing, workers);
    }

    @Override
    public List<Long> replay(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
        var state = new TaskState(
                task, epoch, timeMillis, TaskState.Mode.REPLAY, plan.tables().size());
        return inScratch(scratch -> {
            state.partition.overwrite(epoch, () -> {
                if (state.partition.sweeps.hasOutgrownSweep())
                    state.partition.sweeps.sweepAll(
                            updatesMillis(inputs, timeMillis), false, plan::reportedAfter, this::unfired);
                foldAgain(scratch, state, inputs);
            });
            return state.digests();
        });
    }

    @Override
    public List<Long> follow(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
        return follow(epoch, timeMillis, task, inputs, false);
    }

    @Override
    public List<Long> followInPlace(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
        return follow(epoch, timeMillis, task, inputs, true);
    }

    private List<Long> follow(long epoch, long timeMillis, Task task, RecordedRounds inputs, boolean inPlace) {
        var state = new TaskState(
                task, epoch, timeMillis, TaskState.Mode.FOLLOW, plan.tables().size());
        return inScratch(scratch -> {
            boolean open = state.partition.write(() -> {
                state.overwrites = inPlace && state.partition.endEpochsBefore(epoch);
                state.partition.dropTimers();
                state.partition.prepareFor(
                        epoch, updatesMillis(inputs, timeMillis), plan::reportedAfter, this::unfired);
                foldAgain(scratch, state, inputs);
            });
            if (!open) throw new Rows.GoneException();
            state.partition.noteRecords(state.records);
            return state.digests();
        });
    }

    @Override
    public void sweep(Rows rows, long timeMillis) {
        expiry.sweep(rows, timeMillis);
    }

    @Override
    public void sweepQuiet(Rows rows, long epoch, long timeMillis) {
        expiry.sweepQuiet(rows, epoch, timeMillis);
    }

    @Override
    public void noteExpired(Rows rows, long epoch, long timeMillis) {
        expiry.noteExpired(rows, epoch, timeMillis);
    }

    private static long updatesMillis(RecordedRounds inputs, long timeMillis) {
        List<Block> first = inputs.sections(0);
        return first.isEmpty()
                ? timeMillis
                : RecordedInput.Preface.of(first.getFirst().read(), timeMillis).updatesMillis();
    }

    private void foldAgain(WorkerScratch scratch, TaskState state, RecordedRounds inputs) {
        for (int round = 0; round < rounds(); round++)
            scratch.foldExecutor.runAgain(state, round, inputs.sections(round));
    }

    @Override
    public boolean watches(int table) {
        return plan.isWatched(table);
    }

    @Override
    public long changeBytes(Rows rows, RowUpdate update, long epoch, long timeMillis) {
        return new ChangeSizes(plan).of(rows, update, epoch, timeMillis);
    }

    @Override
    public List<String> stagesWriting(int table) {
        return plan.stages().stream()
                .filter(stage -> stage.table() == table && stage.fold() != null)
                .map(Plan.Stage::name)
                .distinct()
                .toList();
    }

    /** As {@link IdleScratch#shrink}. */
    public boolean shrinkBuffers() {
        return idleScratch.shrink();
    }

    @Override
    public Set<Integer> tablesThatLookUpCopies() {
        return plan.watches().stream()
                .filter(Watch::looksUpCopy)
                .map(Watch::table)
                .collect(Collectors.toSet());
    }

    @Override
    public Map<String, List<String>> overtakers() {
        return Overtakers.of(plan);
    }

    @Override
    public boolean looksUp(int table) {
        return plan.stages().stream().anyMatch(stage -> stage.table() == table && stage.fold() instanceof LookUpFold);
    }

    @Override
    public List<Integer> downstreamOf(int table) {
        return new Downstream(plan).ofTable(table).tables();
    }

    @Override
    public List<Integer> tablesOnBatchTime() {
        return new Downstream(plan).ofBatchTime().tables();
    }

    @Override
    public List<KeyField> keyFields() {
        return KeyFields.of(plan);
    }

    /** A scratch space whose work throws is in no known state, and is not used again. */
    <T> T inScratch(Function<WorkerScratch, T> work) {
        WorkerScratch scratch = Objects.requireNonNullElseGet(idleScratch.take(), () -> new WorkerScratch(this));
        watchdog.watch(scratch.activity);
        long allocated = Memory.allocatedByThread();
        T result;
        try {
            result = scratch.activity.heap.cover(HeapBudget.Reserve.LARGE, () -> work.apply(scratch));
        } finally {
            watchdog.forget(scratch.activity);
        }
        scratch.grownBytes += Memory.allocatedByThread() - allocated;
        idleScratch.giveBack(scratch);
        return result;
    }
}
