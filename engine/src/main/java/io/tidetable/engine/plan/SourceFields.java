package io.tidetable.engine.plan;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.catalog.Rename;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which of a source's fields the jobs have declared. The source itself keeps every field that it has ever had, so
 * there a rename looks like one more field, and a record that was packed before it would have the default for that.
 */
final class SourceFields {
    private SourceFields() {}

    /** @throws IllegalArgumentException if records may wait for the watermark with a field that seems to be renamed */
    static Catalog deploy(Definition job, Catalog extended, @Nullable Catalog previous) {
        Catalog catalog = extended;
        for (DeclaredSource source : job.all(DeclaredSource.class)) {
            Set<String> dropped = without(names(catalog, source.name), names(source.fields));
            dropped.addAll(catalog.declarations().everDropped().getOrDefault(source.name, List.of()));
            if (!dropped.isEmpty())
                catalog = catalog.declaring(draft -> draft.everDropped.put(source.name, List.copyOf(dropped)));
            catalog = DroppedFields.noted(catalog, source.name, names(source.fields));
        }
        for (DeclaredSequence stage : job.timing.sequences) {
            if (!(stage.input instanceof DeclaredSource)) continue;
            if (previous != null) refuseRename(stage, previous);
            catalog = catalog.declaring(
                    draft -> draft.waitingFields.put(stage.name, List.copyOf(names(stage.input.fields))));
        }
        return catalog;
    }

    /** A source's possible {@linkplain Rename renames}: for each dropped field's name, the names of its successors. */
    static Map<String, Set<String>> successors(DeclaredSchema schema, Catalog catalog) {
        if (!(schema instanceof DeclaredSource)) return Map.of();
        Catalog.Source source = catalog.sources().get(catalog.sourceIndex(schema.name));
        List<Catalog.Field> fields = source.fields();
        return Rename.allIn(catalog, source, without(names(fields), names(schema.fields))).stream()
                .collect(Collectors.groupingBy(
                        rename -> fields.get(rename.dropped()).name(),
                        Collectors.mapping(
                                rename -> fields.get(rename.successor()).name(), Collectors.toSet())));
    }

    private static void refuseRename(DeclaredSequence stage, Catalog previous) {
        Collection<String> before = previous.declarations().waitingFields().getOrDefault(stage.name, List.of());
        if (before.isEmpty()) before = names(previous, DeclaredTiming.HELD_PREFIX + stage.name);
        Set<String> lost = without(before, names(stage.input.fields));
        Set<String> gained = without(names(stage.input.fields), before);
        Definition.require(
                lost.isEmpty() || gained.isEmpty(),
                ("the records that may be waiting for stage '%s' have %s and lack %s, so they would be folded without those values:"
                                + " go on declaring the old fields beside the new ones, or give the stage a new name")
                        .formatted(stage.name, lost, gained));
    }

    /** None if the catalog lacks that source. */
    private static Set<String> names(Catalog catalog, String source) {
        int number = catalog.sourceIndex(source);
        return names(number < 0 ? List.of() : catalog.sources().get(number).fields());
    }

    private static Set<String> names(List<Catalog.Field> fields) {
        return fields.stream().map(Catalog.Field::name).collect(Collectors.toCollection(TreeSet::new));
    }

    private static Set<String> without(Collection<String> names, Collection<String> others) {
        Set<String> rest = new TreeSet<>(names);
        rest.removeAll(others);
        return rest;
    }
}
