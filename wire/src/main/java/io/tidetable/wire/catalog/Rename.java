package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.Packing;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.util.List;

/** A {@link FormerName} and its successor, by their numbers among a source's fields. */
public record Rename(int dropped, int successor) {
    /** The pairs whose values go to the successor. */
    public static List<Rename> renamed(SourceNames names, List<Catalog.Field> fields) {
        if (names.former().isEmpty()) return List.of();
        return among(
                fields,
                names.former().stream()
                        .filter(each -> each.fate() == FormerName.Fate.RENAMED)
                        .toList());
    }

    /** The pairs of which an event may not give the dropped field alone. */
    public static List<Rename> replaced(SourceNames names, List<Catalog.Field> fields) {
        return names.former().isEmpty() ? List.of() : among(fields, names.replaced());
    }

    /** A replaced name that no job has declared has no number, and no packed event has a value for it. */
    private static List<Rename> among(List<Catalog.Field> fields, List<FormerName> pairs) {
        if (pairs.isEmpty()) return List.of();
        List<String> names = fields.stream().map(Catalog.Field::name).toList();
        return pairs.stream()
                .map(pair -> new Rename(names.indexOf(pair.name()), names.indexOf(pair.successor())))
                .filter(pair -> pair.dropped >= 0 && pair.successor >= 0)
                .distinct()
                .toList();
    }

    public Packing.Pair packed() {
        return new Packing.Pair(dropped, successor);
    }

    /** For an event that gives a replaced field alone. */
    public String problem(String source, List<Catalog.Field> fields) {
        return new FormerName(
                        fields.get(dropped).name(),
                        FormerName.Fate.REPLACED,
                        fields.get(successor).name())
                .problem(source);
    }
}
