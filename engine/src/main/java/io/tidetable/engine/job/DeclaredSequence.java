package io.tidetable.engine.job;

import io.tidetable.api.BinaryField;
import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Schema;
import io.tidetable.api.Table;

/**
 * A stage in event time, as the job declared it. It runs as three: one holds each record, the job's own gets the records
 * whose turn has come, and one drops those. They run in the second round at the earliest, since the first works out the clock.
 */
final class DeclaredSequence {
    final int clock;
    final int round;
    final DeclaredTable table;
    final HeldRecords held;

    /** The place of the job's own stage among those declared. */
    final int stage;

    final Flow output;

    /** What {@link KeyedFlow#inEventTime} was given. */
    record Order(EventTime clock, IntegerField time) {}

    DeclaredSequence(
            DeclaredFlow from,
            int arrivalRound,
            BinaryField key,
            Order order,
            String name,
            Table into,
            Schema emits,
            KeyedFlow.Fold fold) {
        Definition job = from.schema.job;
        clock = job.timing.clocks.indexOf(order.clock);
        round = Math.max(1, arrivalRound);
        table = job.own(into, DeclaredTable.class);
        Definition.require(clock >= 0, "stage '" + name + "' runs on an event time that this job did not declare");
        Definition.require(
                from.schema.declares(order.time),
                "stage '" + name + "' takes its time from '" + order.time.name() + "', which was not declared by "
                        + from.schema);
        Definition.checkName("stage", name, job.stages.stream().map(DeclaredStage::name));
        held = new HeldRecords(table, name, clock, order.time);

        DeclaredFlow waiting = new DeclaredFlow(from.schema, from.origin, round);
        int holding = job.stages.size();
        stage = holding + 1;
        waiting.keyBy(key).fold(name + "_wait", held.table, held::hold);
        from.steps.add(planner -> new Step.Send(planner.stageId(holding)));
        output = waiting.keyBy(key).fold(name, table, emits, fold);
        held.next.declareBare(name + "_release", round, held::release);
        job.timing.sequences.add(this);
    }
}
