package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.SourceKind;
import java.util.List;
import java.util.Optional;

/**
 * Up to 0.5.0, the dead letter of a change names no source, so only the job that made it knows its fields. The
 * deploy that replaces such a job gives it the sources that it would have today, and notes from which epoch it ran.
 */
public final class UnnamedChanges {
    /** Before a table's name, in that of the source of its changes' dead letters. */
    public static final String PREFIX = SourceKind.Changes.PREFIX;

    private UnnamedChanges() {}

    /** The stage that the letters of a table's changes name. */
    public static String stage(String table) {
        return "(changes of " + table + ")";
    }

    /** @param catalog each table's first source of changes must be the replaced job's */
    public static Catalog noted(Catalog catalog, List<String> tables, long firstEpoch) {
        return catalog.declaring(draft -> tables.forEach(table -> draft.unnamedChanges.put(table, firstEpoch)));
    }

    /** The source by whose fields a letter of that stage and epoch is packed, if it names none. */
    public static Optional<String> source(Catalog catalog, String stage, long epoch) {
        return catalog.declarations().unnamedChanges().entrySet().stream()
                .filter(entry -> stage.equals(stage(entry.getKey())) && epoch >= entry.getValue())
                .map(entry -> Catalog.RETRY_PREFIX + PREFIX + entry.getKey())
                .findFirst();
    }
}
