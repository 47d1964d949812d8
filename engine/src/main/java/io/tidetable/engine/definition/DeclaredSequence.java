package io.tidetable.engine.definition;

import io.tidetable.api.BinaryField;
import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Table;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stage in event time, as the job declared it. It runs as three: one holds each record, the job's own gets the records
 * whose turn has come, and one drops those. They run in the second round at the earliest, since the first works out the clock.
 */
final class DeclaredSequence {
    static final String WAIT_SUFFIX = "_wait";

    final String name;
    final int clock;
    final int round;

    /** False for a look-up. */
    final boolean folds;

    final boolean allowsLaterWrites;

    final DeclaredSchema input;
    final DeclaredTable table;
    final EventTimeBuffer held;

    /** The places among those declared of the stage that holds the records, and of the job's own. */
    final int holding, stage;

    final Flow output;

    /** Named as the fields that give a record its key and its time. */
    private final List<Catalog.Field> placing;

    /** What {@link KeyedFlow#inEventTime} was given. */
    record Order(EventTime clock, IntegerField time, boolean allowsLaterWrites) {}

    /** @param own declares the job's own stage, a fold or a look-up, on the records whose turn has come */
    DeclaredSequence(
            DeclaredFlow from,
            BinaryField key,
            Order order,
            String name,
            Table into,
            boolean folds,
            Function<KeyedFlow, Flow> own) {
        Definition job = from.schema.job;
        this.name = name;
        this.folds = folds;
        allowsLaterWrites = order.allowsLaterWrites;
        input = from.schema;
        clock = job.timing.clocks.indexOf(order.clock);
        table = job.own(into, DeclaredTable.class);
        round = Math.max(job.timing.rounds.earliestFor(name), from.round);
        Definition.require(clock >= 0, "stage '" + name + "' runs on an event time that this job did not declare");
        Definition.require(
                input.declares(order.time),
                "stage '" + name + "' takes its time from '" + order.time.name() + "', which was not declared by "
                        + input);
        Definition.checkName("stage", name, job.stages.stream().map(DeclaredStage::name));
        placing = List.of(Catalogs.key(key.name()), DeclaredSchema.plain(order.time.name(), FieldType.INTEGER, 0));
        held = new EventTimeBuffer(table, name, job.timing.sequences.size(), order.time);

        DeclaredFlow waiting = new DeclaredFlow(input, from.origin, round);
        int first = job.stages.size();
        holding = first;
        stage = first + 1;
        waiting.keyBy(key).fold(name + WAIT_SUFFIX, held.table, (EventTimeBuffer.PagingFold) held::hold);
        from.steps.add(planner -> new Step.Send(planner.stageId(first)));
        output = own.apply(waiting.keyBy(key));
        held.next.declareBare(name + "_release", round, (EventTimeBuffer.PagingFold) held::release);
        job.timing.sequences.add(this);
    }

    /**
     * The key and the time under which the records wait.
     *
     * @throws IllegalArgumentException if an earlier job had others, since its records lie in the wrong rows or order for this one
     */
    List<Catalog.Field> order(@Nullable List<Catalog.Field> old) {
        if (old != null && !old.equals(placing))
            throw new IllegalArgumentException(
                    "records may be waiting for stage '%s' by the key and time %s, so those cannot change to %s: give the stage a new name"
                            .formatted(name, names(old), names(placing)));
        return placing;
    }

    private static List<String> names(List<Catalog.Field> fields) {
        return fields.stream().map(Catalog.Field::name).toList();
    }
}
