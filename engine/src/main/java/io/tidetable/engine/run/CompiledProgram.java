package io.tidetable.engine.run;

import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.Program;
import io.tidetable.core.port.Routing;
import io.tidetable.core.port.Rows;
import io.tidetable.core.port.Workers;
import io.tidetable.engine.job.KeyFields;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.job.Timing;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.table.Store;
import io.tidetable.engine.table.UnfiredTimers;
import io.tidetable.wire.KeyField;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.TimerDates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** A planned job on one engine. */
public final class CompiledProgram implements Program {
    final Plan plan;
    final int partitions;

    /** While a restore loads the tables, no timer fires and no expiry is reported, since the job would meet missing rows. */
    final boolean beingRestored;

    final Store store;
    final Watchdog watchdog;
    final TimerCounts timerCounts;

    /** The batch time of the last epoch that this has begun, or 0. */
    volatile long lastTimeMillis;

    final ExpiryRules expiry;
    private final IdleLanes idleLanes = new IdleLanes();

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
            unfired.set(table, unfired.get(table).and(store, table, timer.field(), timer.sinceMillis(), gap));
        }
        store.learnTimers(plan.version(), plan.timing().deployedMillis(), unfired);
        expiry = new ExpiryRules(plan, unfired);
    }

    UnfiredTimers unfired(int table) {
        return expiry.unfired(table);
    }

    @Override
    public int rounds() {
        return plan.rounds();
    }

    @Override
    public Routed route(Input input, Routing routing, Room room) {
        return inLane(lane -> lane.reader.route(input, routing, room));
    }

    @Override
    public Routed store(Input batch, Routing routing) {
        return inLane(lane -> lane.reader.store(batch, routing));
    }

    @Override
    public List<byte[]> route(Piece piece, Rows rows, long epoch, long timeMillis, Routing routing, Room room) {
        List<byte[]> parts = BatchRows.parts(rows, epoch, timeMillis);
        return inLane(lane -> lane.reader.route(piece, parts, routing, room));
    }

    @Override
    public EpochRun begin(long epoch, long timeMillis, List<Task> tasks, Routing routing, Workers workers) {
        watchdog.nowRunning(plan.version());
        lastTimeMillis = timeMillis;
        List<TaskState> states = tasks.stream()
                .map(task -> new TaskState(
                        task,
                        epoch,
                        timeMillis,
                        TaskState.Mode.LIVE,
                        plan.tables().size()))
                .sorted(Comparator.comparingInt(task -> task.partition.partition()))
                .toList();
        return new RunningEpoch(this, epoch, states, routing, workers);
    }

    @Override
    public List<Long> replay(long epoch, long timeMillis, Task task, List<byte[]> inputs) {
        var state = new TaskState(
                task, epoch, timeMillis, TaskState.Mode.REPLAY, plan.tables().size());
        return inLane(lane -> {
            state.partition.overwrite(epoch, () -> {
                if (state.partition.hasOutgrownSweep())
                    state.partition.sweepAll(
                            updatesMillis(inputs, timeMillis), false, plan::reportedAfter, this::unfired);
                foldAgain(lane, state, inputs);
            });
            return state.digests();
        });
    }

    @Override
    public List<Long> follow(long epoch, long timeMillis, Task task, List<byte[]> inputs) {
        var state = new TaskState(
                task, epoch, timeMillis, TaskState.Mode.FOLLOW, plan.tables().size());
        return inLane(lane -> {
            boolean open = state.partition.write(() -> {
                state.partition.dropTimers();
                state.partition.prepareFor(
                        epoch, updatesMillis(inputs, timeMillis), plan::reportedAfter, this::unfired);
                foldAgain(lane, state, inputs);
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
    public void noteExpired(Rows rows, long epoch, long timeMillis) {
        expiry.noteExpired(rows, epoch, timeMillis);
    }

    private static long updatesMillis(List<byte[]> inputs, long timeMillis) {
        return inputs.isEmpty()
                ? timeMillis
                : RecordedInput.Preface.of(inputs.getFirst(), timeMillis).updatesMillis();
    }

    private void foldAgain(Lane lane, TaskState state, List<byte[]> inputs) {
        for (int round = 0; round < rounds(); round++)
            lane.folder.runAgain(state, round, round < inputs.size() ? inputs.get(round) : new byte[0]);
    }

    @Override
    public boolean watches(RowUpdate update) {
        return plan.isWatched(update.table());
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

    /** As {@link IdleLanes#shrink}. */
    public boolean shrinkBuffers() {
        return idleLanes.shrink();
    }

    @Override
    public List<KeyField> keyFields() {
        return KeyFields.of(plan);
    }

    /** A lane whose work throws is in no known state, and is not used again. */
    <T> T inLane(Function<Lane, T> work) {
        Lane lane = Objects.requireNonNullElseGet(idleLanes.take(), () -> new Lane(this));
        watchdog.watch(lane.activity);
        long allocated = Memory.allocatedByThread();
        T result;
        try {
            result = work.apply(lane);
        } finally {
            watchdog.forget(lane.activity);
        }
        lane.grownBytes += Memory.allocatedByThread() - allocated;
        idleLanes.giveBack(lane);
        return result;
    }
}
