package io.tidetable.engine.flow;

import io.tidetable.api.Emitter;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Tuple;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import java.util.List;
import java.util.function.Predicate;

/** One thread's running form of the {@link Step}s after a source or a stage, and the {@link Emitter} that feeds them. */
public class Pipe implements Emitter {
    private final Slots blank;
    private final Shape shape;
    private final Shuffle shuffle;
    public final Branch next;

    public Pipe(Shape shape, List<Step> steps, Plan plan, Shuffle shuffle) {
        this(new Slots(shape), steps, plan, shuffle);
    }

    public Pipe(Slots blank, List<Step> steps, Plan plan, Shuffle shuffle) {
        this.blank = blank;
        this.shuffle = shuffle;
        shape = blank.shape();
        next = junction(steps, plan, shuffle);
    }

    @Override
    public MutableTuple blank() {
        return blank.clear();
    }

    @Override
    public void emit(Tuple record) {
        shuffle.countEmit();
        next.accept(checked(record));
    }

    public final Slots checked(Tuple record) {
        if (record instanceof Slots slots && slots.shape() == shape) return slots;
        throw new IllegalArgumentException("only a record of '" + shape.name() + "' can be emitted here");
    }

    /** Hands a record to each branch. */
    private static Branch junction(List<Step> steps, Plan plan, Shuffle shuffle) {
        Branch[] branches =
                steps.stream().map(step -> branch(step, plan, shuffle)).toArray(Branch[]::new);
        if (branches.length == 1) return branches[0];
        return record -> {
            for (Branch branch : branches) branch.accept(record);
        };
    }

    private static Branch branch(Step step, Plan plan, Shuffle shuffle) {
        return switch (step) {
            case Step.Send(int id) -> {
                Plan.Stage stage = plan.stages().get(id);
                yield record -> shuffle.emit(stage, record);
            }
            case Step.Progress(int clock, IntegerField time) -> record -> shuffle.progress.saw(clock, record.get(time));
            case Step.Filter(Predicate<Tuple> keep, List<Step> then) -> {
                Branch next = junction(then, plan, shuffle);
                yield record -> {
                    if (keep.test(record)) next.accept(record);
                };
            }
            case Step.Mapping(Flow.Mapper mapper, Shape to, List<Step> then) -> {
                Branch next = junction(then, plan, shuffle);
                Slots mapped = new Slots(to);
                Branch mapping = record -> {
                    mapper.map(record, mapped.clear());
                    next.accept(mapped);
                };
                yield then.size() == 1
                                && then.getFirst() instanceof Step.Send(int id)
                                && plan.stages().get(id).merge() != null
                        ? shuffle.mapping(mapper, to, plan.stages().get(id), mapping)
                        : mapping;
            }
            case Step.Wrapping(Shape to, boolean needsKeys, List<Step> then) ->
                new Wrapper(to, needsKeys, junction(then, plan, shuffle));
            case Step.FlatMapping(Flow.FlatMapper mapper, Shape to, List<Step> then) -> {
                Pipe out = new Pipe(to, then, plan, shuffle);
                yield record -> mapper.map(record, out);
            }
        };
    }

    @FunctionalInterface
    public interface Branch {
        void accept(Slots record);
    }
}
