package io.tidetable.wire;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * The batch times before which no new record of an output is dropped. A deploy that keeps records for less time sets one to the
 * last deadline in any shard. A shard knows only its own, and would drop new records while others still keep older ones.
 *
 * <p>They are the lowest values of the fields of a source that takes nothing. A catalog of an earlier release has none.
 */
public final class OutputFloors {
    public static final String SOURCE = Catalog.DECLARED_PREFIX + "floors";

    private OutputFloors() {}

    /** 0 for a table that has none. */
    public static long of(Catalog catalog, String table) {
        return all(catalog).getOrDefault(table, 0L);
    }

    /**
     * A deploy's catalog as it takes effect.
     *
     * @param lastDeadline of the records that the output with that table number has had, or 0
     */
    public static Catalog raised(Catalog running, Catalog next, IntToLongFunction lastDeadline) {
        Map<String, Long> floors = all(next);
        for (int table = 0; table < running.tables().size(); table++) {
            Catalog.Table log = next.tables().get(table);
            if (Outputs.isLog(log.name())
                    && log.expiryMillis() < running.tables().get(table).expiryMillis())
                floors.merge(log.name(), lastDeadline.applyAsLong(table), Math::max);
        }
        if (floors.isEmpty()) return next;
        List<Catalog.Field> entries = floors.entrySet().stream()
                .map(floor ->
                        new Catalog.Field(floor.getKey(), FieldType.INTEGER, 0, List.of(), floor.getValue(), false))
                .toList();
        return next.with(new Catalog.Source(SOURCE, entries, false));
    }

    private static Map<String, Long> all(Catalog catalog) {
        Map<String, Long> floors = new LinkedHashMap<>();
        int source = catalog.sourceIndex(SOURCE);
        if (source >= 0)
            for (Catalog.Field entry : catalog.sources().get(source).fields()) floors.put(entry.name(), entry.least());
        return floors;
    }
}
