package io.tidetable.engine.definition;

import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.UnnamedChanges;
import java.util.ArrayList;
import java.util.List;

/**
 * The sources that keep the fields of changes which became dead letters, so that a later job can take those again. A table
 * gets a new one whenever a deploy alters the fields of its changes. None takes input, and a job that an earlier release
 * deployed has none.
 */
public final class ChangeLetters {
    private ChangeLetters() {}

    static Catalog deploy(Definition job, Catalog catalog) {
        List<Catalog.Source> sources = new ArrayList<>(catalog.sources());
        for (DeclaredChanges changes : job.all(DeclaredTable.class).stream()
                .flatMap(table -> table.allChanges.stream())
                .toList()) {
            if (changes.taker != Watch.Taker.JOB) continue;
            List<Catalog.Field> fields = Planner.placed(changes.schema, catalog);
            String name = name(changes.schema.name, fields, catalog);
            if (catalog.sourceIndex(name) < 0) sources.add(new Catalog.Source(name, List.copyOf(fields), false));
        }
        return catalog.withSchemas(catalog.tables(), sources);
    }

    /** For the catalog of such a job, before another is deployed in its place. */
    public static Catalog nameAfterwards(Definition job, Catalog catalog, long firstEpoch) {
        List<String> tables = job.all(DeclaredTable.class).stream()
                .filter(table -> table.changes != null)
                .map(table -> table.name)
                .toList();
        return UnnamedChanges.noted(deploy(job, catalog), tables, firstEpoch);
    }

    /** Empty if the catalog has none. */
    static String source(String table, List<Catalog.Field> fields, Catalog catalog) {
        String name = name(table, fields, catalog);
        return catalog.sourceIndex(name) < 0 ? "" : name;
    }

    /** That of the table's source with these fields, or else the first that is free. */
    private static String name(String table, List<Catalog.Field> fields, Catalog catalog) {
        for (int attempt = 1; ; attempt++) {
            String name = Catalog.RETRY_PREFIX + Watch.LETTERS_PREFIX + table + (attempt == 1 ? "" : ":" + attempt);
            int index = catalog.sourceIndex(name);
            if (index < 0 || catalog.sources().get(index).fields().equals(fields)) return name;
        }
    }
}
