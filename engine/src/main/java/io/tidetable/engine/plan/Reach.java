package io.tidetable.engine.plan;

import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/** Finds the stages to which records can lead within an epoch, without waiting for a timer or a watermark. */
public final class Reach {
    private final List<Plan.Stage> stages;
    private final List<Watch> watches;

    public Reach(List<Plan.Stage> stages, List<Watch> watches) {
        this.stages = stages;
        this.watches = watches;
    }

    /**
     * The ids of the stages to which the changes of some table can lead, also by way of stages in event time. Whatever another job
     * gives may be such changes.
     */
    public static BitSet ofChanges(Plan plan) {
        var reach = new Reach(plan.stages(), plan.watches());
        BitSet reached = new BitSet();
        for (Watch watch : plan.watches()) reach.visit(watch.then(), reached);
        for (Plan.Inlet inlet : plan.inlets()) if (inlet.followed()) reach.visit(inlet.steps(), reached);
        // Each sequence comes after those that feed it.
        for (Timing.Sequence sequence : plan.timing().sequences())
            for (Timing.Waiting waiting : sequence.stages())
                if (reached.get(waiting.holding())) reach.visit(waiting.stage(), reached);
        return reached;
    }

    public void visit(int id, BitSet reached) {
        if (reached.get(id)) return;
        reached.set(id);
        Plan.Stage stage = stages.get(id);
        visit(stage.then(), reached);
        for (Watch watch : watches) if (watch.table() == stage.table()) visit(watch.then(), reached);
    }

    public void visit(List<Step> steps, BitSet reached) {
        forEachSend(steps, stage -> visit(stage, reached));
    }

    /** Gives the id of each stage in which those steps end. */
    static void forEachSend(List<Step> steps, IntConsumer stages) {
        for (Step step : steps) {
            switch (step) {
                case Step.Send send -> stages.accept(send.stage());
                case Step.Filter filter -> forEachSend(filter.then(), stages);
                case Step.Mapping mapping -> forEachSend(mapping.then(), stages);
                case Step.FlatMapping mapping -> forEachSend(mapping.then(), stages);
                case Step.Wrapping wrapping -> forEachSend(wrapping.then(), stages);
                case Step.Progress _ -> {}
            }
        }
    }
}
