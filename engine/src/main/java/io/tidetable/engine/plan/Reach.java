package io.tidetable.engine.plan;

import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import java.util.BitSet;
import java.util.List;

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

    /** The tables that those stages write, with the logs of the outputs in which the job publishes them. */
    public List<Integer> tablesWrittenBy(BitSet ids) {
        BitSet writers = new BitSet();
        ids.stream()
                .filter(id -> !(stages.get(id).fold() instanceof LookUpFold))
                .forEach(writers::set);
        for (Watch watch : watches)
            if (writers.stream().anyMatch(id -> stages.get(id).table() == watch.table()))
                visit(watch.publishes(), writers);
        return writers.stream()
                .mapToObj(id -> stages.get(id).table())
                .distinct()
                .toList();
    }

    public void visit(int id, BitSet reached) {
        if (reached.get(id)) return;
        reached.set(id);
        Plan.Stage stage = stages.get(id);
        visit(stage.then(), reached);
        for (Watch watch : watches) if (watch.table() == stage.table()) visit(watch.then(), reached);
    }

    public void visit(List<Step> steps, BitSet reached) {
        for (Step step : steps) {
            switch (step) {
                case Step.Send send -> visit(send.stage(), reached);
                case Step.Filter filter -> visit(filter.then(), reached);
                case Step.Mapping mapping -> visit(mapping.then(), reached);
                case Step.FlatMapping mapping -> visit(mapping.then(), reached);
                case Step.Wrapping wrapping -> visit(wrapping.then(), reached);
                case Step.Progress _ -> {}
            }
        }
    }
}
