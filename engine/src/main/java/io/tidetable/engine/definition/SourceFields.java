package io.tidetable.engine.definition;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.catalog.FieldChanges;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which of a source's fields the jobs have declared, and what has become of the others. The source keeps a place for every
 * name that it has ever had, so an event packs to the same bytes before and after a rename.
 */
final class SourceFields {
    private SourceFields() {}

    /**
     * The source's fields with a place for each former name. A field and its former names all get the largest size among them.
     *
     * @throws IllegalArgumentException if a field cannot take the values of its former name
     */
    static List<Catalog.Field> withFormerNames(
            DeclaredSource source, List<Catalog.Field> merged, @Nullable Catalog previous) {
        Map<String, Catalog.Field> fields = new LinkedHashMap<>();
        for (Catalog.Field field : merged) fields.put(field.name(), field);
        List<FormerName> renamed = namesOf(source, previous).resolved(names(source.fields)).former().stream()
                .filter(former -> former.fate() == FormerName.Fate.RENAMED)
                .toList();
        for (FormerName former : renamed) {
            Catalog.Field old = fields.get(former.name());
            if (old != null) fields.compute(former.successor(), (_, now) -> widened(source, old, now));
        }
        for (FormerName former : renamed)
            fields.put(
                    former.name(), withoutRules(former.name(), Objects.requireNonNull(fields.get(former.successor()))));
        List<Catalog.Field> all = List.copyOf(fields.values());
        Catalogs.checkSize(source.toString(), all);
        return all;
    }

    private static Catalog.Field widened(DeclaredSource source, Catalog.Field old, Catalog.Field now) {
        Catalog.Field renamed = withoutRules(now.name(), old);
        FieldChanges.conflict(renamed, now).ifPresent(conflict -> {
            throw new IllegalArgumentException(
                    ("field '%s' of %s %s as it is renamed to '%s'. Declare that it is replaced instead,"
                                    + " by replaces() or by --replaced %s.%1$s=%4$s")
                            .formatted(old.name(), source, conflict, now.name(), source.name));
        });
        return FieldChanges.widened(source.toString(), renamed, now);
    }

    /** Such a field, under that name, that events need not give. */
    static Catalog.Field withoutRules(String name, Catalog.Field field) {
        return new Catalog.Field(
                name,
                field.type(),
                field.size(),
                field.choices(),
                Long.MIN_VALUE,
                false,
                field.mostItems(),
                field.mostItemBytes());
    }

    /** @throws IllegalArgumentException if records may wait for the watermark with values that the job would miss */
    static Catalog deploy(Definition job, Catalog extended, @Nullable Catalog previous) {
        Catalog catalog = extended;
        for (DeclaredSource source : job.all(DeclaredSource.class)) {
            catalog = DroppedFields.noted(catalog, source.name, names(source.fields));
            if (!Catalog.isBuiltIn(source.name))
                catalog = DeclaredNames.noted(catalog, source.name, namesOf(source, previous));
        }
        for (DeclaredSequence stage : job.timing.sequences) {
            if (!(stage.input instanceof DeclaredSource)) continue;
            if (previous != null) refuseLoss(stage, previous, DeclaredNames.of(catalog, stage.input.name));
            catalog = catalog.declaring(
                    draft -> draft.waitingFields.put(stage.name, List.copyOf(names(stage.input.fields))));
        }
        return catalog;
    }

    private static SourceNames namesOf(DeclaredSource source, @Nullable Catalog previous) {
        return (previous == null ? SourceNames.NONE : DeclaredNames.stored(previous, source.name))
                .with(source.former)
                .forJob(names(source.fields), List.copyOf(source.optional));
    }

    private static void refuseLoss(DeclaredSequence stage, Catalog previous, SourceNames declared) {
        Collection<String> before = previous.declarations().waitingFields().getOrDefault(stage.name, List.of());
        if (before.isEmpty()) before = names(previous, DeclaredTiming.HELD_PREFIX + stage.name);
        Set<String> lost = without(before, names(stage.input.fields));
        lost.removeIf(name -> declared.ignores(name) || declared.newName(name).isPresent());
        Set<String> gained = without(names(stage.input.fields), before);
        Definition.require(
                lost.isEmpty() || gained.isEmpty(),
                ("the records that may be waiting for stage '%s' have %s and lack %s, so they would be folded without those values."
                                + " Declare the old fields as renamed or as ignored, or go on declaring them beside the new ones")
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
