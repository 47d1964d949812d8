package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The batch times before which no new record of an output is dropped. A deploy that keeps records for less time sets one to the
 * last deadline in any shard. A shard knows only its own, and would drop new records while others still keep older ones.
 */
public final class OutputFloors {
    private OutputFloors() {}

    /** 0 for a table that has none. */
    public static long of(Catalog catalog, String table) {
        return catalog.times().outputFloors().getOrDefault(table, 0L);
    }

    /**
     * A deploy's catalog as it takes effect.
     *
     * @param lastDeadline of the records that the output with that table number has had, or 0
     */
    public static Catalog raised(Catalog running, Catalog next, IntToLongFunction lastDeadline) {
        Map<String, Long> floors = new TreeMap<>(next.times().outputFloors());
        for (int table = 0; table < running.tables().size(); table++) {
            Catalog.Table log = next.tables().get(table);
            if (Outputs.isLog(log.name())
                    && log.expiryMillis() < running.tables().get(table).expiryMillis())
                floors.merge(log.name(), lastDeadline.applyAsLong(table), Math::max);
        }
        return next.withTimes(next.times().withOutputFloors(floors));
    }
}
