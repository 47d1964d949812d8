package io.tidetable.tools.export;

import io.tidetable.client.Row;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Dead letters and waiting records lie in their rows packed by a source's fields. The order of those depends on the cluster's
 * deploys, so an export or a backup gives each such row its {@link Layout}.
 */
public final class PackedRecords {
    private PackedRecords() {}

    public static boolean areIn(String table) {
        return table.equals(Catalog.DEAD_LETTERS) || sourceOfWaiting(table).isPresent();
    }

    /** For a row of that table, its layout as JSON, or null if it has none. Any thread may call it. */
    static Function<Row, @Nullable String> layouts(String table, Catalog catalog) {
        Map<String, Optional<String>> bySource = new ConcurrentHashMap<>();
        Function<String, @Nullable String> ofSource = source -> bySource.computeIfAbsent(
                        source,
                        _ -> find(source, catalog).map(found -> Layout.of(found).toJson()))
                .orElse(null);
        if (table.equals(Catalog.DEAD_LETTERS)) return letter -> ofSource.apply(letter.getString("source"));
        String waiting = sourceOfWaiting(table).map(ofSource).orElse(null);
        return _ -> waiting;
    }

    /** Empty unless the table is one of waiting records. */
    static Optional<String> sourceOfWaiting(String table) {
        return TableKind.of(table) instanceof TableKind.Held held ? Optional.of(held.source()) : Optional.empty();
    }

    public static Optional<Catalog.Source> find(String source, Catalog catalog) {
        return catalog.sources().stream()
                .filter(each -> each.name().equals(source))
                .findFirst();
    }
}
