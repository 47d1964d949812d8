package io.tidetable.engine.plan.step;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Tuple;
import io.tidetable.engine.tuple.Shape;
import java.util.List;
import java.util.function.Predicate;

/** What happens to a record between a source or a stage and the next stages. */
public sealed interface Step {
    record Filter(Predicate<Tuple> keep, List<Step> then) implements Step {}

    record Mapping(Flow.Mapper mapper, Shape to, List<Step> then) implements Step {}

    record FlatMapping(Flow.FlatMapper mapper, Shape to, List<Step> then) implements Step {}

    /** Wraps an output's record as {@link OutputLog} says. */
    record Wrapping(Shape to, boolean needsKeys, List<Step> then) implements Step {}

    /** Notes an event's time for its source's clock. */
    record Progress(int clock, IntegerField time) implements Step {}

    record Send(int stage) implements Step {}
}
