package io.tidetable.wire;

import java.util.List;
import java.util.Optional;

/**
 * Up to the fifth release, the dead letter of a change names no source, so only the job that made it knows its fields. The
 * deploy that replaces such a job gives it the sources that it would have today, and notes from which epoch it ran.
 *
 * <p>That epoch is the lowest value of the fields of a source that takes nothing. They are named after the tables.
 */
public final class UnnamedChanges {
    /** Before a table's name, in that of the source of its changes' dead letters. */
    public static final String PREFIX = "changes:";

    private static final String SOURCE = Catalog.DECLARED_PREFIX + "unnamed-changes";

    private UnnamedChanges() {}

    /** The stage that the letters of a table's changes name. */
    public static String stage(String table) {
        return "(changes of " + table + ")";
    }

    /** @param catalog each table's first source of changes must be the replaced job's */
    public static Catalog noted(Catalog catalog, List<String> tables, long firstEpoch) {
        List<Catalog.Field> entries = tables.stream()
                .map(table -> new Catalog.Field(table, FieldType.INTEGER, 0, List.of(), firstEpoch, false))
                .toList();
        return entries.isEmpty() ? catalog : catalog.with(new Catalog.Source(SOURCE, entries, false));
    }

    /** The source by whose fields a letter of that stage and epoch is packed, if it names none. */
    public static Optional<String> source(Catalog catalog, String stage, long epoch) {
        int source = catalog.sourceIndex(SOURCE);
        if (source < 0) return Optional.empty();
        return catalog.sources().get(source).fields().stream()
                .filter(entry -> stage.equals(stage(entry.name())) && epoch >= entry.least())
                .map(entry -> Catalog.RETRY_PREFIX + PREFIX + entry.name())
                .findFirst();
    }
}
