package io.tidetable.core.controller.admin;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.SourceKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a cluster the tables and sources of a backup in place of its own. Those that go keep their numbers, under names
 * that no job can declare: a client or a logged update may still hold such a number, and it must not come to mean
 * another table.
 */
final class RestoredCatalog {
    private RestoredCatalog() {}

    static Catalog of(Catalog own, Catalog backup) {
        String prefix = Catalog.REPLACED_PREFIX + own.version() + ":";
        Map<String, Catalog.Table> tables = new LinkedHashMap<>();
        Map<String, Catalog.Source> sources = new LinkedHashMap<>();
        for (Catalog.Table table : own.tables()) {
            int place = backup.tableIndex(table.name());
            boolean stays = table.name().equals(Catalog.DEAD_LETTERS)
                    || Catalog.isReplaced(table.name())
                    || (place >= 0 && backup.tables().get(place).fields().equals(table.fields()));
            Catalog.Table kept = stays ? table : new Catalog.Table(prefix + table.name(), table.fields(), 0);
            tables.put(kept.name(), kept);
        }
        for (Catalog.Source source : own.sources()) {
            String name = nameOf(source, backup, tables, prefix);
            // By its source the next deploy tells that a timer of an upgraded cluster has a date already.
            boolean live = SourceKind.of(name) instanceof SourceKind.Retry retry
                    && retry.isTimer()
                    && backup.sources().contains(new Catalog.Source(name, source.fields(), true));
            sources.put(name, new Catalog.Source(name, source.fields(), live));
        }
        for (Catalog.Table table : backup.tables())
            if (!table.name().equals(Catalog.DEAD_LETTERS)) tables.put(table.name(), table);
        for (Catalog.Source source : backup.sources()) sources.putIfAbsent(source.name(), source);
        return new Catalog(own.version(), List.copyOf(tables.values()), List.copyOf(sources.values()))
                .withHistoryOf(backup);
    }

    /** An import source shares its table's fate. */
    private static String nameOf(
            Catalog.Source source, Catalog backup, Map<String, Catalog.Table> tables, String prefix) {
        if (source.kind() instanceof SourceKind.Import(String table))
            return tables.containsKey(table) ? source.name() : Catalog.IMPORT_PREFIX + prefix + table;
        int place = backup.sourceIndex(source.name());
        boolean stays = Catalog.isReplaced(source.name())
                || (place >= 0 && backup.sources().get(place).fields().equals(source.fields()));
        return stays ? source.name() : prefix + source.name();
    }
}
