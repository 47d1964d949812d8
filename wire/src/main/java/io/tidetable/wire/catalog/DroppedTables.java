package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;

/** A dropped table keeps its number, under a name that no job can declare, as a table does that a restore has replaced. */
public final class DroppedTables {
    private DroppedTables() {}

    /** The catalog in which the table and its import source have given up their names. */
    public static Catalog without(Catalog catalog, String table) {
        String dropped = Catalog.REPLACED_PREFIX + catalog.version() + ":" + table;
        return catalog.withSchemas(
                catalog.tables().stream()
                        .map(each -> each.name().equals(table)
                                ? new Catalog.Table(dropped, each.fields(), each.expiryMillis())
                                : each)
                        .toList(),
                catalog.sources().stream()
                        .map(each -> each.name().equals(Catalog.IMPORT_PREFIX + table)
                                ? new Catalog.Source(Catalog.IMPORT_PREFIX + dropped, each.fields(), false)
                                : each)
                        .toList());
    }

    /** Whether another table now has the name that the replaced table of that number had. */
    public static boolean hasSuccessor(Catalog catalog, int replaced) {
        return catalog.tableIndex(declaredName(catalog, replaced)) >= 0;
    }

    /** The name under which a job declared the table of that number, even if the table has been dropped or replaced since. */
    public static String declaredName(Catalog catalog, int table) {
        String name = catalog.tables().get(table).name();
        return Catalog.isReplaced(name)
                ? name.substring(name.indexOf(':', Catalog.REPLACED_PREFIX.length()) + 1)
                : name;
    }
}
