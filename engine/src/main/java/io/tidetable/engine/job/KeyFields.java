package io.tidetable.engine.job;

import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.KeyField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the fields that hold the keys of a job's tables. A field does if a stage on that table is keyed by it. So does a
 * field of the same name in the records that are made from those, unless a stage is keyed by that one itself.
 */
public final class KeyFields {
    private record Use(String field, int table) {}

    private final Map<Shape, Set<Use>> keyedBy = new HashMap<>();
    private final Map<Shape, Set<Use>> inherited = new HashMap<>();

    private KeyFields() {}

    public static List<KeyField> of(Plan plan) {
        return new KeyFields().find(plan);
    }

    private List<KeyField> find(Plan plan) {
        List<Plan.Stage> stages =
                plan.stages().stream().filter(stage -> stage.fold() != null).toList();
        for (Plan.Stage stage : stages)
            add(
                    keyedBy,
                    stage.input(),
                    new Use(stage.input().fieldAt(stage.key()).name(), stage.table()));
        for (Watch watch : plan.watches())
            add(keyedBy, watch.change(), new Use(watch.change().field(0).name(), watch.table()));

        for (Plan.Inlet inlet : plan.inlets()) follow(inlet.shape(), inlet.steps());
        for (Watch watch : plan.watches()) follow(watch.change(), watch.then());
        for (Plan.Stage stage : stages) handDown(stage.input(), stage.emits(), stage.then());

        List<KeyField> found = new ArrayList<>();
        for (Plan.Stage stage : stages)
            for (Use use : uses(stage.input())) found.add(describe(plan, stage.name(), stage.retrySource(), use));
        for (Plan.Inlet inlet : plan.inlets())
            for (Use use : uses(inlet.shape())) found.add(describe(plan, "", inlet.name(), use));
        return found;
    }

    private void follow(Shape shape, List<Step> steps) {
        for (Step step : steps) {
            if (step instanceof Step.Filter filter) follow(shape, filter.then());
            if (step instanceof Step.Mapping map) handDown(shape, map.to(), map.then());
            if (step instanceof Step.FlatMapping map) handDown(shape, map.to(), map.then());
        }
    }

    private void handDown(Shape from, Shape to, List<Step> then) {
        for (Use use : uses(from)) {
            boolean hasField = IntStream.range(0, to.width())
                    .anyMatch(position -> to.field(position).name().equals(use.field));
            if (hasField && keyedBy.getOrDefault(to, Set.of()).stream().noneMatch(own -> own.field.equals(use.field)))
                add(inherited, to, use);
        }
        follow(to, then);
    }

    private Set<Use> uses(Shape shape) {
        Set<Use> uses = new LinkedHashSet<>(keyedBy.getOrDefault(shape, Set.of()));
        uses.addAll(inherited.getOrDefault(shape, Set.of()));
        return uses;
    }

    private static void add(Map<Shape, Set<Use>> uses, Shape shape, Use use) {
        uses.computeIfAbsent(shape, _ -> new LinkedHashSet<>()).add(use);
    }

    private static KeyField describe(Plan plan, String stage, String source, Use use) {
        return new KeyField(
                stage, source, use.field, plan.tables().get(use.table).shape().name());
    }
}
