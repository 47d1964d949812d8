package io.tidetable.engine.plan;

import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.erasure.KeyField;
import io.tidetable.wire.kind.SourceKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the fields that hold the keys of a job's tables. A field does if a stage on that table is keyed by it. So does a
 * field of the same name in the records that are made from those, unless a stage is keyed by that one itself.
 *
 * <p>It follows the records, and not their schemas, since one schema may serve flows in which a field means different things.
 */
public final class KeyFields {
    private record Use(String field, int table) {}

    private final Plan plan;

    /** The stage that folds what each stage in event time holds back. */
    private final Map<Integer, Integer> folderOf = new HashMap<>();

    /** By stage: what is true of every flow into it. */
    private final Map<Integer, Set<Use>> arriving = new HashMap<>();

    private KeyFields(Plan plan) {
        this.plan = plan;
        for (Timing.Sequence sequence : plan.timing().sequences())
            for (Timing.Waiting waiting : sequence.stages()) folderOf.put(waiting.holding(), waiting.stage());
    }

    public static List<KeyField> of(Plan plan) {
        return new KeyFields(plan).find();
    }

    private List<KeyField> find() {
        List<KeyField> found = new ArrayList<>();
        // A source that only takes dead letters again says nothing of where those came from.
        for (Plan.Inlet inlet : plan.inlets())
            if (!SourceKind.of(inlet.name()).onlyTakesLetters())
                for (Use use : follow(inlet.shape(), inlet.steps(), Set.of()))
                    found.addAll(describe("", inlet.name(), inlet.shape(), use));
        for (Watch watch : plan.watches()) {
            Set<Use> changedRow = Set.of(new Use(watch.change().field(0).name(), watch.table()));
            deliver(watch.allSteps(), union(changedRow, keysFurtherOn(watch.allSteps())), changedRow);
        }
        for (Plan.Stage stage : plan.stages().stream()
                .filter(stage -> stage.fold() != null && !stage.isTwin())
                .sorted(Comparator.comparingInt(Plan.Stage::round))
                .toList()) {
            Plan.Stage folder = folder(stage.id());
            Set<Use> uses = union(Set.of(keyOf(folder)), arriving.getOrDefault(folder.id(), Set.of()));
            for (Use use : uses) found.addAll(describe(stage.name(), stage.retrySource(), stage.input(), use));
            if (folder.id() == stage.id()) follow(stage.emits(), stage.then(), uses);
        }
        return found;
    }

    /** Returns the uses of records that were made from ones with the earlier uses. */
    private Set<Use> follow(Shape shape, List<Step> steps, Set<Use> earlier) {
        Set<Use> own = keysFurtherOn(steps);
        Set<Use> uses = new LinkedHashSet<>(own);
        for (Use use : earlier)
            if (hasField(shape, use.field) && own.stream().noneMatch(key -> key.field.equals(use.field))) uses.add(use);
        deliver(steps, uses, Set.of());
        return uses;
    }

    /**
     * A filter may pick the records in which a field means another thing. So a stage's own key names only the tables of
     * stages that get every record that it gets.
     */
    private void deliver(List<Step> steps, Set<Use> uses, Set<Use> keysBeforeFilter) {
        Set<Use> sure =
                union(keysBeforeFilter, takers(steps).map(KeyFields::keyOf).collect(Collectors.toSet()));
        for (Step step : steps) {
            switch (step) {
                case Step.Filter filter -> deliver(filter.then(), uses, sure);
                case Step.Mapping map -> follow(map.to(), map.then(), uses);
                case Step.FlatMapping map -> follow(map.to(), map.then(), uses);
                case Step.Send send
                when folder(send.stage()).fold() != null -> {
                    Plan.Stage stage = folder(send.stage());
                    Set<Use> held = new LinkedHashSet<>(uses);
                    held.removeIf(use -> use.field.equals(keyOf(stage).field) && !sure.contains(use));
                    arriving.computeIfAbsent(stage.id(), _ -> held).retainAll(held);
                }
                case Step.Send _, Step.Wrapping _, Step.Progress _ -> {}
            }
        }
    }

    private Stream<Plan.Stage> takers(List<Step> steps) {
        return steps.stream()
                .flatMap(step -> step instanceof Step.Send send ? Stream.of(folder(send.stage())) : Stream.empty())
                .filter(stage -> stage.fold() != null);
    }

    /** The keys of the stages that get these records, also behind filters and behind stages that emit more of their kind. */
    private Set<Use> keysFurtherOn(List<Step> steps) {
        Set<Use> keys = new LinkedHashSet<>();
        takers(steps).forEach(stage -> {
            keys.add(keyOf(stage));
            if (stage.emits().equals(stage.input())) keys.addAll(keysFurtherOn(stage.then()));
        });
        for (Step step : steps) if (step instanceof Step.Filter filter) keys.addAll(keysFurtherOn(filter.then()));
        return keys;
    }

    private Plan.Stage folder(int stage) {
        return plan.stages().get(folderOf.getOrDefault(stage, stage));
    }

    private static Use keyOf(Plan.Stage stage) {
        return new Use(stage.input().fieldAt(stage.key()).name(), stage.table());
    }

    private static boolean hasField(Shape shape, String name) {
        return IntStream.range(0, shape.width())
                .anyMatch(position -> shape.field(position).name().equals(name));
    }

    private static Set<Use> union(Set<Use> some, Set<Use> more) {
        Set<Use> all = new LinkedHashSet<>(some);
        all.addAll(more);
        return all;
    }

    /** A dead letter may have the key under a former name. */
    private List<KeyField> describe(String stage, String source, Shape shape, Use use) {
        String table = plan.tables().get(use.table).shape().name();
        return Stream.concat(Stream.of(use.field), shape.formerNamesOf(use.field))
                .map(field -> new KeyField(stage, source, field, table))
                .toList();
    }
}
