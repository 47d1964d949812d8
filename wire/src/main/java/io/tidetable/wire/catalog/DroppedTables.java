package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import java.util.ArrayList;
import java.util.List;

/** A dropped table keeps its number, under a name that no job can declare, as a table does that a restore has replaced. */
public final class DroppedTables {
    private DroppedTables() {}

    /** The catalog in which the table, the tables of its waiting records and windows, and their import sources have given up their names. */
    public static Catalog without(Catalog catalog, String table) {
        String prefix = Catalog.REPLACED_PREFIX + catalog.version() + ":";
        List<Catalog.Table> tables = new ArrayList<>(catalog.tables());
        List<Catalog.Source> sources = new ArrayList<>(catalog.sources());
        for (int number = 0; number < tables.size(); number++) {
            Catalog.Table part = tables.get(number);
            if (!isPartOf(table, part.name())) continue;
            tables.set(number, new Catalog.Table(prefix + part.name(), part.fields(), part.expiryMillis()));
            int imports = catalog.sourceIndex(Catalog.IMPORT_PREFIX + part.name());
            sources.set(
                    imports,
                    new Catalog.Source(
                            Catalog.IMPORT_PREFIX + prefix + part.name(),
                            sources.get(imports).fields(),
                            false));
        }
        return catalog.withSchemas(tables, sources);
    }

    /** The present names of all tables that have lost that name, or that held the waiting records of such a table. */
    public static List<String> remainsOf(Catalog catalog, String table) {
        List<String> remains = new ArrayList<>();
        for (int number = 0; number < catalog.tables().size(); number++) {
            String name = catalog.tables().get(number).name();
            if (Catalog.isReplaced(name) && (name.equals(table) || isPartOf(table, declaredName(catalog, number))))
                remains.add(name);
        }
        return remains;
    }

    private static boolean isPartOf(String table, String name) {
        return name.equals(table) || TableKind.of(name).belongsTo(table);
    }

    /** Whether another table now has the name that the replaced table of that number had. */
    public static boolean hasSuccessor(Catalog catalog, int replaced) {
        return catalog.tableIndex(declaredName(catalog, replaced)) >= 0;
    }

    /** The name under which a job declared the table of that number, even if the table has been dropped or replaced since. */
    public static String declaredName(Catalog catalog, int table) {
        String name = catalog.tables().get(table).name();
        return TableKind.of(name) instanceof TableKind.Replaced replaced ? replaced.formerName() : name;
    }
}
