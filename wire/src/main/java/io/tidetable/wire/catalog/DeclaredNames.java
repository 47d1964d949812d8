package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.names.SourceNames;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Each source's {@link SourceNames} in a catalog. */
public final class DeclaredNames {
    private DeclaredNames() {}

    /** As the running job needs them: each successor is a field that it declares. */
    public static SourceNames of(Catalog catalog, String source) {
        SourceNames stored = stored(catalog, source);
        // Each batch asks, and most sources have only ever had the names that they have now.
        if (stored.former().isEmpty() && DroppedFields.of(catalog, source).isEmpty()) return stored;
        Set<String> declared = catalog.sources().get(catalog.sourceIndex(source)).fields().stream()
                .map(Catalog.Field::name)
                .collect(Collectors.toCollection(HashSet::new));
        declared.removeAll(DroppedFields.of(catalog, source));
        SourceNames answered = stored.resolved(declared);
        return answered.with(InferredRenames.of(catalog, source).stream()
                .filter(pair -> answered.about(pair.name()).isEmpty()
                        && !answered.optional().contains(pair.successor()))
                .toList());
    }

    /** As the next deploy needs them. */
    public static SourceNames stored(Catalog catalog, String source) {
        return catalog.declarations().sourceNames().getOrDefault(source, SourceNames.NONE);
    }

    public static Catalog noted(Catalog catalog, String source, SourceNames names) {
        return catalog.declaring(draft -> draft.sourceNames.put(source, names));
    }
}
