package io.tidetable.engine.definition;

import io.tidetable.engine.plan.step.OutputLog;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.WatchDates;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a job declared its stages, and the fields of the records between them, when it was deployed. Stage
 * ids and packed records follow that order, in the shuffle and in lineage. A job that loops over a {@code Set.of} or a
 * {@code HashMap} declares them in another order in each JVM, so the catalog keeps the order, and every node adopts it.
 *
 * <p>A job that an earlier release deployed has none, and
 * goes by the order in which it declares itself.
 */
public final class DeclaredOrder {
    private static final String FIELD = "field ";

    private final Map<String, Integer> places = new LinkedHashMap<>();

    DeclaredOrder(@Nullable Catalog catalog) {
        if (catalog != null) for (String entry : catalog.declarations().order()) places.put(entry, places.size());
    }

    /** The catalog for a deploy. Fields keep the places that they had, so that waiting records and dead letters still fit. */
    public static Catalog deploy(Definition job, @Nullable Catalog running) {
        Catalog previous = running == null ? null : job.derivations.withoutAbandoned(running);
        var before = new DeclaredOrder(previous);
        before.arrangeFields(job);

        // Those of fields that the job has dropped stay, for a rollback.
        Stream<String> fields = Stream.concat(
                before.places.keySet().stream().filter(entry -> entry.startsWith(FIELD)), fieldEntries(job));
        Catalog catalog = SourceFields.deploy(job, ChangeLetters.deploy(job, Catalogs.extend(job, previous)), previous);
        catalog = job.derivations.declare(DeclaredFeeds.deploy(job, catalog), previous);
        if (previous != null) catalog = WatchDates.deploy(catalog, previous);
        List<String> order =
                Stream.concat(stageEntries(job).stream(), fields.distinct()).toList();
        return job.timing.withDates(
                FirstWidths.record(
                        catalog.declaring(draft -> {
                            draft.order = order;
                            draft.everyCallWrites = true;
                            draft.revisedRules = previous == null || RevisedRules.holdIn(previous);
                            if (draft.revisedRules) draft.guardedStages = WindowReads.guardedStages(job, previous);
                        }),
                        previous),
                previous);
    }

    /** Fields that are new go last. */
    void arrangeFields(Definition job) {
        for (DeclaredSchema schema : job.schemas)
            if (isBetweenStages(schema)) schema.arrange(Comparator.comparingInt(field -> place(entry(schema, field))));
    }

    /** Whether the job declares the same stages and no other fields, in whichever order. */
    boolean fits(Definition job) {
        List<String> stages = stageEntries(job);
        return places.isEmpty()
                || (places.keySet().stream()
                                        .filter(entry -> !entry.startsWith(FIELD))
                                        .count()
                                == stages.size()
                        && Stream.concat(stages.stream(), fieldEntries(job)).allMatch(places::containsKey));
    }

    List<DeclaredStage> stages(Definition job) {
        List<String> entries = stageEntries(job);
        return IntStream.range(0, entries.size())
                .boxed()
                .sorted(Comparator.comparingInt(stage -> place(entries.get(stage))))
                .map(job.stages::get)
                .toList();
    }

    /** Whether the job had a stage of that name on that table. It may have, if its order is unknown. */
    boolean mayHave(DeclaredStage stage) {
        String start = "stage '" + stage.name() + "' on " + stage.table() + " ";
        return places.isEmpty() || places.keySet().stream().anyMatch(entry -> entry.startsWith(start));
    }

    private int place(String entry) {
        return places.getOrDefault(entry, Integer.MAX_VALUE);
    }

    /** An output's stages are named in the order of their declaring. Those of one round are all alike, so they go by a count. */
    private static List<String> stageEntries(Definition job) {
        Map<String, Integer> senders = new HashMap<>();
        List<String> entries = new ArrayList<>();
        for (DeclaredStage stage : job.stages) {
            String where = " on " + stage.table() + " in round " + stage.round();
            entries.add(
                    stage.fold() instanceof OutputLog
                            ? "sender " + senders.merge(where, 1, Integer::sum) + where
                            : "stage '" + stage.name() + "'" + where);
        }
        return entries;
    }

    private static Stream<String> fieldEntries(Definition job) {
        return job.schemas.stream()
                .filter(DeclaredOrder::isBetweenStages)
                .flatMap(schema -> schema.fields.stream().map(field -> entry(schema, field.name())));
    }

    /** The catalog places the fields of tables, sources and outputs, and the engine those of its own schemas. */
    private static boolean isBetweenStages(DeclaredSchema schema) {
        return schema instanceof DeclaredChanges.Fields || schema.job.declaredAsSchema.contains(schema);
    }

    private static String entry(DeclaredSchema schema, String field) {
        return FIELD + "'" + field + "' of " + schema;
    }
}
