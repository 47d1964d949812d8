package io.tidetable.engine.job;

import static io.tidetable.engine.job.Definition.require;

import io.tidetable.api.IntegerField;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A job's timers, event times and stages in event time, as it declared them. */
final class DeclaredTiming {
    private static final String HELD_PREFIX = Catalog.RETRY_PREFIX + "held:";

    final List<DeclaredTimer> timers = new ArrayList<>();
    final List<EventClock> clocks = new ArrayList<>();
    final List<DeclaredSequence> sequences = new ArrayList<>();

    private boolean paused;

    EventClock addClock(DeclaredSource source, IntegerField time, Duration lateness) {
        require(source.declares(time), "'" + time.name() + "' was not declared by " + source);
        require(clocks.stream().noneMatch(other -> other.source == source), source + " has an event time already");
        int number = clocks.size();
        clocks.add(new EventClock(source, lateness));
        source.flow.steps.add(_ -> new Step.Progress(number, time));
        return clocks.getLast();
    }

    /** The stage whose clock a timer in event time runs on. */
    DeclaredSequence sequenceFor(DeclaredTimer timer) {
        List<DeclaredSequence> found = sequences.stream()
                .filter(sequence -> sequence.table == timer.table)
                .toList();
        require(
                found.size() == 1,
                timer + " needs just one stage in event time on its table, declared before its own, but there are "
                        + found.size());
        return found.getFirst();
    }

    void check(Definition job) {
        for (DeclaredTimer timer : timers) {
            require(timer.stage != DeclaredTimer.NO_STAGE, timer + " has no stage: call onFire");
            if (timer.inEventTime && !timer.builtIn) sequenceFor(timer);
        }
        if (timers.isEmpty()) return;
        String value = job.parameter(JobSpec.TIMERS_PAUSED, "false");
        require(
                value.equals("true") || value.equals("false"),
                "parameter '" + JobSpec.TIMERS_PAUSED + "' must be true or false, not '" + value + "'");
        paused = value.equals("true");
    }

    /**
     * The source that takes a stage's dead letters again, if it is a timer's stage or one in event time. A record that
     * came late would only be late again, so it goes straight to the job's own stage.
     */
    Optional<String> retrySource(DeclaredStage stage, Catalog catalog) {
        Definition job = stage.input().job;
        if (stage.input().kind.equals(DeclaredTimer.KIND)) return Optional.of(Catalog.TIMER_PREFIX + stage.name());
        int place = job.stages.indexOf(stage);
        return sequences.stream()
                .filter(sequence -> sequence.stage == place || sequence.stage == place + 1)
                .findFirst()
                .map(sequence -> heldSource(job.stages.get(sequence.stage), catalog));
    }

    /** Records that wait were packed by an earlier job, whose fields the source remembers. */
    private static String heldSource(DeclaredStage stage, Catalog catalog) {
        String name = HELD_PREFIX + stage.name();
        int index = catalog.sourceIndex(name);
        if (index < 0) return name;
        List<String> old = describe(catalog.sources().get(index).fields());
        List<String> now = describe(Planner.placed(stage.input(), catalog));
        int shared = Math.min(old.size(), now.size());
        require(
                old.subList(0, shared).equals(now.subList(0, shared)),
                "records may be waiting for stage '" + stage.name() + "', so its input may only gain fields after "
                        + old + ", not change to " + now);
        return name;
    }

    /** A retry source's fields. After a rollback, records may still be waiting with the fields that it dropped. */
    static List<Catalog.Field> remembered(Catalog.@Nullable Source old, List<Catalog.Field> now) {
        return old != null && old.name().startsWith(HELD_PREFIX) && old.fields().size() > now.size()
                ? old.fields()
                : now;
    }

    private static List<String> describe(List<Catalog.Field> fields) {
        return fields.stream().map(field -> field.name() + " " + field.type()).toList();
    }

    Timing plan(Planner planner, Catalog catalog) {
        List<Timing.Timer> planned = new ArrayList<>();
        for (DeclaredTimer timer : timers)
            planned.add(new Timing.Timer(
                    planned.size(),
                    catalog.tableIndex(timer.table.name),
                    planner.shape(timer.table).positionOfId()[timer.field().id()],
                    planner.stageId(timer.stage),
                    timer.inEventTime,
                    timer.builtIn));
        return new Timing(
                paused,
                planned,
                clocks.stream()
                        .map(clock -> new Timing.Clock(clock, clock.source.name, planner.stageId(clock.stage)))
                        .toList(),
                sequences.stream()
                        .map(sequence -> new Timing.Sequence(
                                sequence.clock,
                                planner.stageId(sequence.stage),
                                sequence.held,
                                planned.get(timers.indexOf(sequence.held.next)),
                                planned.stream()
                                        .filter(timer -> timer.inEventTime()
                                                && timer.table() == catalog.tableIndex(sequence.table.name))
                                        .toList()))
                        .toList(),
                dropped(catalog));
    }

    private List<Timing.Dropped> dropped(Catalog catalog) {
        return catalog.tables().stream()
                .map(Catalog.Table::name)
                .filter(name -> name.contains(Catalog.HELD_INFIX)
                        && sequences.stream().noneMatch(sequence -> sequence.held.table.name.equals(name)))
                .map(name -> new Timing.Dropped(catalog.tableIndex(name), name))
                .toList();
    }
}
