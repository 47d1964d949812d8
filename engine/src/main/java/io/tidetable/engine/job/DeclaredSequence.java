package io.tidetable.engine.job;

import io.tidetable.api.BinaryField;
import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Table;
import java.util.function.Function;

/**
 * A stage in event time, as the job declared it. It runs as three: one holds each record, the job's own gets the records
 * whose turn has come, and one drops those. They run in the second round at the earliest, since the first works out the clock.
 */
final class DeclaredSequence {
    static final String WAIT_SUFFIX = "_wait";

    final String name;
    final int clock;
    final int round;
    final DeclaredSchema input;
    final DeclaredTable table;
    final HeldRecords held;

    /** The places among those declared of the stage that holds the records, and of the job's own. */
    final int holding, stage;

    final Flow output;

    /** What {@link KeyedFlow#inEventTime} was given. */
    record Order(EventTime clock, IntegerField time) {}

    /** @param own declares the job's own stage, a fold or a look-up, on the records whose turn has come */
    DeclaredSequence(
            DeclaredFlow from, BinaryField key, Order order, String name, Table into, Function<KeyedFlow, Flow> own) {
        Definition job = from.schema.job;
        this.name = name;
        input = from.schema;
        clock = job.timing.clocks.indexOf(order.clock);
        table = job.own(into, DeclaredTable.class);
        round = Math.max(job.timing.rounds.earliestFor(table), from.round);
        Definition.require(clock >= 0, "stage '" + name + "' runs on an event time that this job did not declare");
        Definition.require(
                input.declares(order.time),
                "stage '" + name + "' takes its time from '" + order.time.name() + "', which was not declared by "
                        + input);
        Definition.checkName("stage", name, job.stages.stream().map(DeclaredStage::name));
        held = new HeldRecords(table, name, job.timing.sequences.size(), order.time);

        DeclaredFlow waiting = new DeclaredFlow(input, from.origin, round);
        int first = job.stages.size();
        holding = first;
        stage = first + 1;
        waiting.keyBy(key).fold(name + WAIT_SUFFIX, held.table, (HeldRecords.PagingFold) held::hold);
        from.steps.add(planner -> new Step.Send(planner.stageId(first)));
        output = own.apply(waiting.keyBy(key));
        held.next.declareBare(name + "_release", round, (HeldRecords.PagingFold) held::release);
        job.timing.sequences.add(this);
    }
}
