package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.deadletter.FailedUpdates;
import io.tidetable.engine.definition.EventTimeBuffer;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.guard.DeepStack;
import io.tidetable.engine.guard.Watchdog;
import io.tidetable.engine.heap.HeapBudget;
import io.tidetable.engine.heap.HeapTurns;
import io.tidetable.engine.heap.JobFrames;
import io.tidetable.engine.input.Gatherer;
import io.tidetable.engine.input.RecordBatch;
import io.tidetable.engine.input.RecordedInput;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.output.Appender;
import io.tidetable.engine.output.ChangeFeeds;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.RefusedFiring;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.OutputLog;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.AbandonedRows;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.Expiries;
import io.tidetable.engine.task.TaskOrigins;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.time.TimerService;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.tuple.Sums;
import io.tidetable.wire.Partitioning;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partition's updates and input against its rows, on one thread. Epochs and replays both come through here.
 *
 * <p>A record that fails is replaced in the input by its dead letter. So a replay does not depend on failing in the same
 * way again, which a stack overflow or the text of an exception need not. Every other record in lineage is known to have
 * succeeded, so a replay never makes a dead letter of its own.
 */
final class FoldExecutor {
    private final Plan plan;
    private final Shuffle shuffle;
    private final DeadLetters letters;
    private final Activity activity;
    private final Watchdog watchdog;
    private final int version;
    private final boolean beingRestored;
    private final boolean timersKeepRows;
    private final Sums sums = new Sums();
    private final Editors editors;
    private final FailedUpdates failedUpdates;
    private final Appender appender;
    private final ChangeFeeds changes;
    private final AbandonedRows abandoned;
    private final PointUpdates updates;
    private final RowImports imports;
    private final Expiries expiries = new Expiries();
    private final RecordBatch batch;
    private final ProbeBatch probes;
    private final Streaks streaks;
    private final StageContext[] contexts;
    private final Plan.Stage deadLetterStage;
    private final RecordedInput recorded = new RecordedInput();
    private final Buffer again = new Buffer();
    private final Buffer key = new Buffer();
    private final TimerService timerService;
    private int untilCheck;
    private long sectionBytes;
    private EpochRun.@Nullable Listener sections;

    /** Set while the records that are folded are origins, in an epoch that treats some apart. */
    private @Nullable TaskOrigins origins;

    FoldExecutor(CompiledProgram program, Shuffle shuffle, DeadLetters letters, HotKeys hotKeys, Activity activity) {
        plan = program.plan;
        this.shuffle = shuffle;
        this.letters = letters;
        this.activity = activity;
        watchdog = program.watchdog;
        version = plan.version();
        beingRestored = program.beingRestored;
        editors = new Editors(program.plan, program.store, program::unfired, sums);
        timersKeepRows = plan.timing().timers().stream().anyMatch(Timing.Timer::keepsRow);
        timerService = new TimerService(program.plan, program.partitions, editors, letters, this::foldOrigins);
        failedUpdates = new FailedUpdates(plan, letters);
        appender = new Appender(plan, editors);
        changes = new ChangeFeeds(new ChangeFeeds.Worker(
                plan, program.partitions, shuffle, editors, letters, activity, this::foldRecords));
        abandoned = new AbandonedRows(plan);
        deadLetterStage = plan.stages().get(Plan.DEAD_LETTER_STAGE);
        batch = new RecordBatch(plan, hotKeys);
        probes = batch.probes;
        updates = new PointUpdates(plan, shuffle, editors, changes, failedUpdates, probes, key);
        imports = new RowImports(plan, editors, changes, beingRestored);
        streaks = new Streaks(plan);
        contexts = plan.stages().stream()
                .map(stage -> new StageContext(stage, plan, shuffle, sums, activity.heap))
                .toArray(StageContext[]::new);
    }

    /**
     * Runs a round for the first time. It records the input as a replay must get it, in sections, and returns the last.
     *
     * @param cut gets each earlier section, once that has {@code sectionBytes}
     */
    byte[] run(TaskState task, int round, Gatherer.Input input, long sectionBytes, EpochRun.Listener cut) {
        this.sectionBytes = sectionBytes;
        sections = cut;
        task.timersKeepRows = timersKeepRows;
        if (timersKeepRows) recorded.markTimersKeepRows();
        if (round == 0 && task.updatesMillis != task.timeMillis) recorded.markUpdatesAt(task.updatesMillis);
        foldAll(task, round, input);
        sections = null; // An idle thread must not keep the epoch.
        return recorded.take();
    }

    void runAgain(TaskState task, int round, List<Block> recordedSections) {
        byte[] input = recordedSections.isEmpty()
                ? new byte[0]
                : recordedSections.getFirst().read();
        var preface = RecordedInput.Preface.of(input, task.timeMillis);
        task.timersKeepRows = preface.timersKeepRows();
        task.updatesMillis = preface.updatesMillis();
        int rest = preface.end();
        if (preface.earlyBytes() > 0) {
            again.fill(input, rest - preface.earlyBytes(), preface.earlyBytes());
            foldRecords(task, round, again);
        }
        again.fill(input, rest, input.length - rest);
        foldAll(
                task,
                round,
                recordedSections.size() > 1 ? withLaterSections(recordedSections) : new Gatherer.Input(again));
    }

    private Gatherer.Input withLaterSections(List<Block> all) {
        Iterator<Block> unread = all.listIterator(1);
        return new Gatherer.Input(again, new Longs(), () -> {
            if (!unread.hasNext()) return false;
            byte[] section = unread.next().read();
            again.fill(section, 0, section.length);
            return true;
        });
    }

    private void foldAll(TaskState task, int round, Gatherer.Input input) {
        shuffle.sendFrom(task.partition.partition(), round + 1);
        sums.replaying(task.replaying);
        if (round == 0) {
            // Earlier releases let an update saturate. One that fails now leaves a dead letter, and so a recorded
            // input.
            boolean saturating = task.replaying && !RecordedInput.isOne(input.packed());
            updates.apply(task, saturating);
            if (failedUpdates.letters.size() > 0) foldRecords(task, round, failedUpdates.letters);
            failedUpdates.letters.truncate(0);
            if (!beingRestored)
                for (ChangeFeeds.OfTable table : changes.all(task))
                    foldOrigins(task, round, expiries.of(task, table.anyWatch()));
            if (!task.replaying && abandoned.any()) foldRecords(task, round, abandoned.of(task));
            shuffle.order.startFolding(task.partition.partition()); // None of those records is in the gathered input.
        }
        foldRecords(task, round, input);
        if (task.timers != null && !beingRestored) timerService.run(task, task.timers, round);
        appender.flush(task);
        changes.endRound(task, round);
        editors.release(task);
    }

    private void foldOrigins(TaskState task, int round, Buffer records) {
        origins = task.origins;
        foldRecords(task, round, records);
        origins = null;
        shuffle.treatment = Origins.Treatment.RUN;
    }

    private void foldRecords(TaskState task, int round, Buffer records) {
        foldRecords(task, round, new Gatherer.Input(records));
    }

    private void foldRecords(TaskState task, int round, Gatherer.Input input) {
        batch.open(input);
        while (!shuffle.overflowed() && batch.advance()) runBatch(task, round);
        batch.reportLeader();
    }

    /** Has the next record folded twice, so that even a trickle of input is checked. */
    void checkNext() {
        untilCheck = 0;
    }

    private void runBatch(TaskState task, int round) {
        long startNanos = activity.progress();
        editors.prefetch(task, probes, batch.size, batch.mixed);
        for (int from = 0; from < batch.size; from = batch.runEnd(from)) {
            Plan.Stage stage = batch.stage(from);
            int end = batch.runEnd(from);
            if (stage.round() == round && stage.fold() != null && !(stage.fold() instanceof OutputLog)) {
                fold(task, stage, from, end);
            } else {
                // First, since keeping a dead letter changes it.
                record(task, from, from, end);
                for (int i = from; i < end; i++) applyBuiltIn(task, round, from, i);
            }
            if (!task.replaying) startNanos = count(stage, round, end - from, startNanos);
        }
        if (task.replaying) return;
        batch.vote();
        task.busyNanos -= shuffle.combine();
        if (recorded.size() >= sectionBytes)
            Objects.requireNonNull(sections).cut(task.partition.partition(), round, recorded.take());
    }

    /** Returns the time. A dead letter counts in the stage that failed, and a record that is only passed on counts in its own round. */
    private long count(Plan.Stage stage, int round, int records, long startNanos) {
        long now = System.nanoTime();
        if (stage.id() != Plan.DEAD_LETTER_STAGE && stage.round() == round)
            activity.counts.of(stage).ran(records, now - startNanos);
        return now;
    }

    private void fold(TaskState task, Plan.Stage stage, int from, int end) {
        RowEditor row = editors.of(task, stage.table());
        Slots record = batch.view(stage);
        StageContext context = contexts[stage.id()].in(task);
        ChangeFeeds.OfTable feed = changes.of(task, stage.table());
        boolean checked = !task.replaying && !(stage.fold() instanceof EventTimeBuffer.PagingFold);
        int unrecorded = from;
        boolean ranked = shuffle.order.needed;
        int id = stage.id();
        int keySlot = stage.key();
        long stride = record.slotBytes;
        boolean windowed = editors.concernsWindows(stage);
        boolean watchesEach = windowed || feed != null || origins != null || (ranked && !task.replaying);
        int first = watchesEach ? from : foldStreaks(task, stage, from, end);
        long slots = batch.slots(from, first);
        long probe = probes.probe(first);
        for (int i = first; i < end; i++, slots += stride, probe += ProbeBatch.PROBE_BYTES) {
            if (activity.progressAt(i) && shuffle.overflowed()) return;
            if (ranked) shuffle.order.nextRecord();
            activity.at(id, record.point(slots), keySlot);
            if (origins != null) meet(origins, id, record);
            long seed = seed(probe, ++task.records);
            if (checked && untilCheck-- == 0) check(stage, record, row, context, probe, seed);
            if (feed != null) feed.opening(row, probe, record.address(stage.key()), record.length(stage.key()));
            Throwable failure = context.attempt(record, row, probe, seed);
            if (failure != null && task.replaying)
                failure = attemptWithMoreRoom(failure, context, record, row, probe, seed);
            else if (failure != null) failure = attemptInTurn(failure, context, record, row, probe, seed);
            if (failure == null) {
                if (windowed) editors.finishFold(task, stage, row);
                if (feed != null) feed.folded(row);
                row.commit();
            } else if (task.replaying) {
                undo(row);
                DeadLetters.throwIfMachineFault(failure);
                watchdog.notDeterministic(version, activity.describe(), stage, task.epoch);
            } else {
                record(task, from, unrecorded, i);
                unrecorded = i + 1;
                reject(task, stage, record, failure);
            }
        }
        record(task, from, unrecorded, end);
    }

    /** Folds the {@link Streaks} with which a run starts, and returns the index after them. */
    private int foldStreaks(TaskState task, Plan.Stage stage, int from, int end) {
        int next = from;
        while (end - next >= Streaks.RECORDS
                && streaks.startsAt(stage, batch.slots(from, next), probes.probe(next))
                && (task.replaying || untilCheck >= Streaks.RECORDS)
                && !shuffle.overflowed()) {
            int folded = foldStreak(task, stage, batch.slots(from, next), probes.probe(next));
            next += folded;
            task.records += folded;
            if (!task.replaying) untilCheck -= folded;
            if (folded < Streaks.RECORDS) break;
        }
        return next;
    }

    /** Returns how many records it has folded: none if one fails, and fewer than all if one moves or deletes the row. */
    private int foldStreak(TaskState task, Plan.Stage stage, long slots, long probe) {
        RowEditor row = editors.of(task, stage.table());
        Slots record = batch.view(stage).point(slots);
        StageContext context = contexts[stage.id()];
        activity.progress();
        activity.at(stage.id(), record, stage.key());
        int folded = 1;
        Throwable failure = context.attempt(record, row, probe, seed(probe, task.records + 1));
        while (failure == null && folded < Streaks.RECORDS && row.isInPlace() && !shuffle.wantsMark()) {
            record.point(record.slots() + record.slotBytes);
            failure = context.attemptNext(record, row, seed(probe, task.records + ++folded));
        }
        if (failure != null) {
            undo(row);
            return 0;
        }
        row.commit();
        return folded;
    }

    /** For the random numbers of a task's record with that number. */
    private static long seed(long probe, long number) {
        return ProbeBatch.hash(probe) + number * 0xd1342543de82ef95L;
    }

    private void meet(TaskOrigins named, int stage, Slots record) {
        key.truncate(0);
        key.addSmall(stage);
        record.encode(key);
        shuffle.treatment = named.meet(key.toArray(), 0, key.size());
    }

    /** A fold may wrap a stack overflow in an exception of its own, so any failure in a replay gets this second try. */
    private @Nullable Throwable attemptWithMoreRoom(
            Throwable first, StageContext context, Slots record, RowEditor row, long probe, long seed) {
        Supplier<@Nullable Throwable> attempt = () -> {
            undo(row);
            return DeepStack.attempt(() -> activity.heap
                    .cover(
                            HeapBudget.Reserve.SMALL,
                            () -> Optional.ofNullable(context.attempt(record, row, probe, seed)))
                    .orElse(null));
        };
        return JobFrames.ranOutOfMemory(first) ? HeapTurns.attempt(attempt) : attempt.get();
    }

    private @Nullable Throwable attemptInTurn(
            Throwable first, StageContext context, Slots record, RowEditor row, long probe, long seed) {
        return HeapTurns.whileCrowdedOut(first, () -> {
            undo(row);
            return context.attempt(record, row, probe, seed);
        });
    }

    private void record(TaskState task, int run, int from, int end) {
        if (task.replaying) return;
        // Reading the clock would cost as much as packing a record.
        boolean timed = end - from > 1;
        long start = timed ? System.nanoTime() : 0;
        recorded.add(batch, run, from, end);
        if (timed) task.busyNanos -= System.nanoTime() - start;
    }

    /** Folds a record twice, to no effect, and reports it if the two wrote different values (R15). */
    private void check(Plan.Stage stage, Slots record, RowEditor row, StageContext context, long probe, long seed) {
        untilCheck = watchdog.checkEvery - 1;
        long[] digests = new long[2];
        boolean lackedHeap = false;
        Origins.Treatment usual = shuffle.treatment;
        shuffle.treatment = Origins.Treatment.MUTE;
        for (int run = 0; run < digests.length; run++) {
            Throwable failure = context.attempt(record, row, probe, seed);
            digests[run] = failure == null ? row.digest() : 0;
            lackedHeap |= failure instanceof OutOfMemoryError;
            undo(row);
        }
        shuffle.treatment = usual;
        if (digests[0] != digests[1] && !lackedHeap)
            watchdog.notDeterministic(version, activity.describe(), stage, context.epoch());
    }

    private void reject(TaskState task, Plan.Stage stage, Slots record, Throwable failure) {
        undo(editors.of(task, stage.table()));
        if (!(failure instanceof RefusedFiring)) activity.counts.of(stage).failed();
        Slots letter = letters.of(stage, record, failure);
        recorded.add(deadLetterStage, letter);
        timerService
                .made
                .failed(stage, record)
                .ifPresent(marking ->
                        activity.counts.of(plan.stages().get(marking)).leaveOutOne());
        keep(task, letter);
    }

    private void undo(RowEditor row) {
        row.rollBack();
        shuffle.rollBack();
    }

    private void applyBuiltIn(TaskState task, int round, int run, int index) {
        Plan.Stage stage = batch.stage(run);
        Slots record = batch.view(stage).point(batch.slots(run, index));
        task.records++;
        shuffle.order.nextRecord();
        if (stage.id() == Plan.DEAD_LETTER_STAGE) {
            keep(task, record);
        } else if (stage.fold() == null) {
            imports.apply(task, stage, record, probes.probe(index));
        } else if (stage.round() == round) {
            appender.append(task, stage.table(), record);
        } else if (!task.replaying) {
            shuffle.mark();
            shuffle.send(stage, record); // For a later round: a retried dead letter, or part of a union.
        }
    }

    private void keep(TaskState task, Slots letter) {
        byte[] name = DeadLetters.stamp(letter, task);
        RowEditor row = open(task, probes.set(ProbeBatch.SIZE, 0, Partitioning.hash(name, 0, name.length)), name);
        row.replace(letter, 0);
        row.commit();
    }

    private RowEditor open(TaskState task, long probe, byte[] bytes) {
        RowEditor row = editors.of(task, ProbeBatch.table(probe));
        row.open(probe, key.fill(bytes, 0, bytes.length), bytes.length);
        return row;
    }
}
