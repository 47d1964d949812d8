package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.engine.window.Idleness;
import io.tidetable.engine.window.WindowChanges;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.FieldChanges;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import io.tidetable.wire.upgrade.RevisedRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A job's timers, event times and stages in event time, as it declared them. */
final class DeclaredTiming {
    static final String HELD_PREFIX = SourceKind.Retry.HELD_PREFIX;

    final List<DeclaredTimer> timers = new ArrayList<>();
    final List<DeclaredClock> clocks = new ArrayList<>();
    final List<DeclaredSequence> sequences = new ArrayList<>();

    final List<DeclaredWindow> windows = new ArrayList<>();
    final List<DeclaredJoin> joins = new ArrayList<>();
    final EventRounds rounds;

    private boolean paused;

    DeclaredTiming(EventRounds rounds) {
        this.rounds = rounds;
    }

    DeclaredClock addClock(DeclaredSource source, IntegerField time, Duration lateness) {
        require(source.declares(time), "'" + time.name() + "' was not declared by " + source);
        require(clocks.stream().noneMatch(other -> other.source == source), source + " has an event time already");
        int number = clocks.size();
        clocks.add(new DeclaredClock(source, time, lateness));
        source.flow.steps.add(planner -> new Step.Progress(planner.clockNumber(number), time));
        return clocks.getLast();
    }

    /** A timer in event time runs with its table's folds in event time, even if a look-up cannot share their round. */
    int roundOf(DeclaredTimer timer) {
        return sequences.stream()
                .filter(sequence -> sequence.table == timer.table)
                .min(Comparator.comparing(sequence -> !sequence.folds))
                .orElseThrow(() -> new IllegalArgumentException(
                        timer + " needs a stage in event time on its table, declared before its own"))
                .round;
    }

    void check(Definition job) {
        windows.forEach(DeclaredWindow::check);
        for (DeclaredTimer timer : timers)
            require(timer.stage != DeclaredTimer.NO_STAGE, timer + " has no stage: call onFire");
        if (timers.isEmpty()) return;
        String value = job.parameter(JobSpec.TIMERS_PAUSED, "false");
        require(
                value.equals("true") || value.equals("false"),
                "parameter '" + JobSpec.TIMERS_PAUSED + "' must be true or false, not '" + value + "'");
        paused = value.equals("true") || job.isPaused();
    }

    /** The source that takes a stage's dead letters again, if it is a timer's stage or one in event time. */
    Optional<String> retrySource(DeclaredStage stage) {
        int place = stage.input().job.stages.indexOf(stage);
        Optional<String> held = sequences.stream()
                .filter(sequence -> sequence.stage == place || sequence.holding == place)
                .findFirst()
                .map(sequence -> HELD_PREFIX + sequence.name);
        boolean ofFirings = stage.input().kind.equals(DeclaredTimer.KIND) && (held.isEmpty() || rounds.isVersion1());
        return ofFirings ? Optional.of(Catalog.TIMER_PREFIX + stage.name()) : held;
    }

    /**
     * A retry source's fields. Records that wait were packed by earlier jobs, so the source of a stage in event time
     * remembers all their fields, also those that a rollback has dropped.
     *
     * @throws IllegalArgumentException if the stage would misread such a record
     */
    List<Catalog.Field> remembered(Catalog.@Nullable Source old, List<Catalog.Field> now) {
        if (old == null
                || !(old.kind() instanceof SourceKind.Retry retry)
                || retry.waitingFor().isEmpty()) return now;
        if (rounds.isVersion1()) return old.fields();
        String stage = retry.waitingFor().orElseThrow();
        return FieldChanges.widened("the records that may be waiting for stage '" + stage + "'", old.fields(), now);
    }

    /** A schema's fields, with the sizes and choices of the records of it that may be waiting, as a table keeps its rows'. */
    List<Catalog.Field> widened(DeclaredSchema schema, Catalog catalog) {
        List<Catalog.Field> fields = schema.fields;
        for (DeclaredSequence sequence : sequences) {
            int source = catalog.sourceIndex(HELD_PREFIX + sequence.name);
            if (sequence.input.equals(schema) && source >= 0 && !rounds.isVersion1())
                fields = remembered(catalog.sources().get(source), fields).subList(0, fields.size());
        }
        return fields;
    }

    /** Records the fields of the job's windows. */
    Catalog declareWindows(Definition job, Catalog catalog, @Nullable Catalog previous) {
        return catalog.declaring(draft -> {
            draft.windowFields.clear();
            for (Catalog.Table table : catalog.tables()) {
                int old = previous == null ? -1 : previous.tableIndex(table.name());
                List<WindowField> merged = WindowChanges.merge(
                        table.name(),
                        old < 0 ? List.of() : catalog.windowFields(table.name()),
                        previous == null || old < 0 ? List.of() : names(previous.tables().get(old).fields().stream()),
                        names(job.all(DeclaredTable.class).stream()
                                .filter(each -> each.name.equals(table.name()))
                                .flatMap(each -> each.fields.stream())),
                        windows.stream()
                                .filter(window -> window.table.name.equals(table.name()))
                                .flatMap(window -> window.fields.stream())
                                .toList());
                if (!merged.isEmpty()) draft.windowFields.put(table.name(), merged);
            }
        });
    }

    private static List<String> names(Stream<Catalog.Field> fields) {
        return fields.map(Catalog.Field::name).toList();
    }

    /** Records how the job's stages in event time are planned. The catalog must still lack the sources of new stages. */
    Catalog declare(Definition job, Catalog catalog, @Nullable Catalog previous) {
        if (sequences.isEmpty() || rounds.isVersion1()) return catalog;
        EventRounds.check(job, previous);
        return catalog.declaring(draft -> {
            if (draft.sharedRoundsFrom == 0)
                draft.sharedRoundsFrom = catalog.sources().size();
            for (DeclaredSequence stage : sequences)
                draft.waitingOrder.compute(stage.held.table.name, (_, old) -> stage.order(old));
        });
    }

    /**
     * A stage's fold, for a dead letter that is sent again. Later records may have set the row's timers already. Moved back
     * by an older one, a timer would fire too early, or again for times that it has fired for.
     */
    KeyedFlow.Fold outOfTurn(KeyedFlow.Fold fold, Timing.Sequence sequence) {
        List<DeclaredTimer> own = sequence.timers().stream()
                .map(timer -> timers.get(timer.number()))
                .toList();
        return (record, row, context) -> {
            RowEditor editor = (RowEditor) row;
            long[] before = own.stream().mapToLong(editor::dueTime).toArray();
            fold.apply(record, row, context);
            for (int i = 0; i < before.length; i++) {
                long time = editor.dueTime(own.get(i));
                if (time > 0 && time < before[i]) row.setTimer(own.get(i), before[i]);
            }
        };
    }

    /** A deploy's catalog with its {@link TimerDates}. A timer keeps its date for as long as every job declares it. */
    Catalog withDates(Catalog catalog, @Nullable Catalog previous) {
        Map<String, Long> known = TimerDates.of(catalog);
        Map<String, Long> dates = new TreeMap<>();
        for (DeclaredTimer timer : timers)
            if (!timer.builtIn) dates.put(timer.name(), known.getOrDefault(timer.name(), firstDate(timer, previous)));
        return TimerDates.with(catalog, dates);
    }

    /** An upgraded catalog knows a timer only by its stage. */
    private static long firstDate(DeclaredTimer timer, @Nullable Catalog previous) {
        if (previous == null) return 0;

        int source = previous.sourceIndex(
                Catalog.TIMER_PREFIX + timer.table.job.stages.get(timer.stage).name());
        boolean wasTimer = source >= 0 && previous.sources().get(source).live();
        return wasTimer ? unnamedDate(timer, previous) : TimerDates.UNDATED;
    }

    /** @param firstReportStage the id from which the stages of the clocks' reports will lie, clock by clock */
    Timing plan(Planner planner, Catalog catalog, List<Plan.Stage> stages, List<Watch> watches, int firstReportStage) {
        boolean revised = RevisedRules.holdIn(catalog);
        joins.forEach(join -> join.place(planner, revised));
        if (revised) {
            clocks.forEach(clock -> clock.watermark.revise(clockField(catalog, clock.source.name, Idleness.HEARD_AT)
                    .map(Timing.TimeField::field)
                    .orElse(-1)));
            sequences.forEach(sequence -> sequence.held.revise());
        }
        List<Timing.Timer> planned = new ArrayList<>();
        for (DeclaredTimer timer : timers)
            planned.add(new Timing.Timer(
                    planned.size(),
                    catalog.tableIndex(timer.table.name),
                    planner.shape(timer.table).ids().position(timer.field()),
                    planner.stageId(timer.stage),
                    timer.inEventTime,
                    timer.builtIn,
                    since(timer, catalog)));
        List<Timing.Clock> plannedClocks = new ArrayList<>();
        for (DeclaredClock clock : planner.clocks())
            plannedClocks.add(new Timing.Clock(
                    clock.watermark,
                    clock.source.name,
                    catalog.sourceIndex(clock.source.name),
                    planner.stageId(clock.stage),
                    firstReportStage + plannedClocks.size() * SourceWatermark.Report.values().length,
                    additionsOf(clock.source.name, catalog)));
        int firstRetryStage = firstReportStage + plannedClocks.size() * SourceWatermark.Report.values().length;
        List<Timing.Retry> retries = new ArrayList<>();
        for (Timing.Timer timer : planned.stream()
                .sorted(Comparator.comparingInt(Timing.Timer::stage))
                .toList())
            if (!timer.builtIn() || (RevisedRules.holdIn(catalog) && isOfWindow(timers.get(timer.number()))))
                retries.add(new Timing.Retry(
                        timer.number(), timer.stage(), firstRetryStage + retries.size() * Timing.Retry.STAGES));
        List<Timing.Timer> others = new ArrayList<>(planned);
        for (DeclaredWindow window : windows) others.remove(planned.get(timers.indexOf(window.next)));
        List<Timing.Sequence> inEventTime =
                new Sequences(stages, watches, planned, others).plan(this, planner, catalog);
        List<Timing.Window> sliding = new ArrayList<>();
        for (DeclaredWindow window : windows) {
            window.place(catalog);
            Timing.Timer timer = planned.get(timers.indexOf(window.next));
            sliding.add(new Timing.Window(
                    timer,
                    stages.get(timer.stage()).round(),
                    inEventTime.stream()
                            .filter(sequence -> timer.inEventTime() && sequence.table() == timer.table())
                            .findFirst()));
        }
        sliding.sort(Comparator.comparingInt(window -> window.timer().stage()));
        return new Timing(
                paused,
                TimerDates.deployed(catalog),
                TimerDates.gap(catalog),
                planned,
                retries,
                plannedClocks,
                inEventTime,
                sliding,
                dropped(catalog));
    }

    private boolean isOfWindow(DeclaredTimer timer) {
        return windows.stream().anyMatch(window -> window.next.equals(timer));
    }

    private static long since(DeclaredTimer timer, Catalog catalog) {
        return TimerDates.of(catalog).getOrDefault(timer.name(), unnamedDate(timer, catalog));
    }

    private static long unnamedDate(DeclaredTimer timer, Catalog catalog) {
        return timer.inEventTime ? TimerDates.ofEventTimers(catalog) : TimerDates.ofAll(catalog);
    }

    private static List<Timing.Addition> additionsOf(String source, Catalog catalog) {
        return catalog.declarations().awaitedClocks().values().stream()
                .flatMap(List::stream)
                .filter(clock -> clock.source().equals(source))
                .map(clock -> new Timing.Addition(
                        clock.sinceMillis(),
                        clock.earlier().stream()
                                .flatMap(earlier -> clockField(catalog, earlier, "time").stream())
                                .toList()))
                .filter(addition -> !addition.earlier().isEmpty())
                .toList();
    }

    /** Where a source's clock has that field, if it has. An earlier job may have declared either. */
    private static Optional<Timing.TimeField> clockField(Catalog catalog, String source, String name) {
        int table = catalog.tableIndex(source + "_time");
        int field = table < 0
                ? -1
                : names(catalog.tables().get(table).fields().stream()).indexOf(name);
        return field < 0 ? Optional.empty() : Optional.of(new Timing.TimeField(table, field));
    }

    private List<Timing.Dropped> dropped(Catalog catalog) {
        return catalog.tables().stream()
                .map(Catalog.Table::name)
                .filter(name -> TableKind.holdsRecords(name)
                        && sequences.stream().noneMatch(sequence -> sequence.held.table.name.equals(name)))
                .map(name -> new Timing.Dropped(catalog.tableIndex(name), name))
                .toList();
    }
}
