package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import java.util.List;
import java.util.Set;

/** A source keeps every field that it has ever had. These are the ones that the running job does not declare. */
public final class DroppedFields {
    private DroppedFields() {}

    /** @param declared the names of the fields that the job gives that source */
    public static Catalog noted(Catalog catalog, String source, Set<String> declared) {
        List<String> dropped = catalog.sources().get(catalog.sourceIndex(source)).fields().stream()
                .map(Catalog.Field::name)
                .filter(name -> !declared.contains(name))
                .toList();
        return catalog.declaring(
                draft -> draft.undeclared.compute(source, (name, old) -> dropped.isEmpty() ? null : dropped));
    }

    /** None for a job that a release before 0.6.0 deployed. */
    public static Set<String> of(Catalog catalog, String source) {
        return Set.copyOf(catalog.declarations().undeclared().getOrDefault(source, List.of()));
    }
}
