package io.tidetable.wire;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A source keeps every field that it has ever had. Those that the running job does not declare are listed as the fields of a
 * source that takes nothing. The fifth release's deploys made no such list.
 */
public final class DroppedFields {
    private static final String PREFIX = Catalog.DECLARED_PREFIX + "absent:";

    private DroppedFields() {}

    /** @param declared the names of the fields that the job gives that source */
    public static Catalog noted(Catalog catalog, String source, Set<String> declared) {
        List<Catalog.Field> dropped = catalog.sources().get(catalog.sourceIndex(source)).fields().stream()
                .filter(field -> !declared.contains(field.name()))
                .map(field -> new Catalog.Field(field.name(), FieldType.BOOLEAN, 0, List.of(), Long.MIN_VALUE, false))
                .toList();
        return dropped.isEmpty() && of(catalog, source).isEmpty()
                ? catalog
                : catalog.with(new Catalog.Source(PREFIX + source, dropped, false));
    }

    public static Set<String> of(Catalog catalog, String source) {
        int list = catalog.sourceIndex(PREFIX + source);
        if (list < 0) return Set.of();
        return catalog.sources().get(list).fields().stream()
                .map(Catalog.Field::name)
                .collect(Collectors.toSet());
    }
}
