package io.tidetable.engine.plan;

import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.kind.TableKind;
import java.util.BitSet;
import java.util.List;

/**
 * P6: finds the tables that are not whole while some work is left undone. It follows every way by which a write causes another, in
 * the same epoch or a later one: emitted records, tables' changes, timers, and records that wait for a watermark. So it also finds
 * panes, histories, indexes and the logs of outputs. A look-up is no such way, since it takes a table as it stands.
 */
public final class Downstream {
    private final Plan plan;
    private final BitSet stages = new BitSet();
    private final BitSet tables = new BitSet();

    public Downstream(Plan plan) {
        this.plan = plan;
    }

    /** The numbers of the tables that the work named so far may write, in order. */
    public List<Integer> tables() {
        return tables.stream().boxed().toList();
    }

    /** Adds the work of some records that have yet to take those steps. */
    public Downstream ofSteps(List<Step> steps) {
        Reach.forEachSend(steps, this::visit);
        return this;
    }

    /** Adds the work of some firings of that timer. */
    public Downstream ofTimer(Timing.Timer timer) {
        visit(timer.stage());
        for (Timing.Sequence sequence : plan.timing().sequences())
            if (sequence.allTimers().contains(timer)) visit(sequence);
        return this;
    }

    /** Adds the work of some writes to that table. */
    public Downstream ofTable(int table) {
        if (tables.get(table)) return this;
        tables.set(table);
        for (Watch watch : plan.watches()) if (watch.table() == table) ofSteps(watch.allSteps());
        // Waiting records are rows with a timer too, and so are a window's panes.
        for (Timing.Timer timer : plan.timing().timers()) if (timer.table() == table) ofTimer(timer);
        // Work that a watermark should have passed is as much behind as work that it has passed.
        for (Timing.Sequence sequence : plan.timing().sequences())
            if (sequence.clocks().anyMatch(clock -> tableOf(clock) == table)) visit(sequence);
        return this;
    }

    /** Adds all work that batch time makes due: expiries, and the timers of the job and of its windows. */
    public Downstream ofBatchTime() {
        for (int table = 0; table < plan.tables().size(); table++) {
            Plan.Target target = plan.tables().get(table);
            if (target.expiryMillis() > 0 && TableKind.of(target.shape().name()) instanceof TableKind.Declared)
                ofTable(table);
        }
        for (Timing.Timer timer : plan.timing().timers()) if (!timer.inEventTime() && !timer.builtIn()) ofTimer(timer);
        for (Timing.Window window : plan.timing().windows())
            if (window.sequence().isEmpty()) ofTimer(window.timer());
        return this;
    }

    private int tableOf(int clock) {
        return plan.stages().get(plan.timing().clocks().get(clock).stage()).table();
    }

    /** A sequence keeps its records and timers in one order, so none of them can pass one that is left undone. */
    private void visit(Timing.Sequence sequence) {
        for (Timing.Waiting waiting : sequence.stages()) visit(waiting.stage());
        for (Timing.Timer timer : sequence.allTimers()) visit(timer.stage());
    }

    private void visit(int id) {
        if (stages.get(id)) return;
        stages.set(id);
        Plan.Stage stage = plan.stages().get(id);
        if (!(stage.fold() instanceof LookUpFold)) ofTable(stage.table());
        ofSteps(stage.then());
    }
}
