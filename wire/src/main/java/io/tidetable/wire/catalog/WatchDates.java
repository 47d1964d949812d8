package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.TimerDates;
import java.util.Map;
import java.util.TreeMap;

/**
 * The batch times from which a job takes its tables' changes. A row that had expired by then is not reported. Only some copies
 * of its partition still hold it, since an unwatched table is swept without lineage.
 */
public final class WatchDates {
    /** The date of a table that has been watched from its start, and of one that has no date. */
    public static final long ALWAYS = Long.MIN_VALUE;

    private WatchDates() {}

    public static boolean areIn(Catalog catalog) {
        return !catalog.times().watches().isEmpty();
    }

    /** The catalog with this date for the table, in place of any that it had. */
    public static Catalog withDate(Catalog catalog, String table, long timeMillis) {
        Map<String, Long> dates = new TreeMap<>(catalog.times().watches());
        dates.put(table, timeMillis);
        return with(catalog, dates);
    }

    /** Expiries of the table are reported if their deadline is later than this. */
    public static long since(Catalog catalog, String table) {
        return catalog.times().watches().getOrDefault(table, ALWAYS);
    }

    /** A deploy's catalog with its dates. A table keeps its date for as long as every job watches it. */
    public static Catalog deploy(Catalog catalog, Catalog previous) {
        Map<String, Long> dates = new TreeMap<>();
        for (int table = 0; table < previous.tables().size(); table++) {
            if (!catalog.isWatched(table)) continue;
            String name = catalog.tables().get(table).name();
            Long known = previous.times().watches().get(name);
            if (known != null) dates.put(name, known);
            else if (!previous.isWatched(table)) dates.put(name, TimerDates.UNDATED);
        }
        return with(catalog, dates);
    }

    private static Catalog with(Catalog catalog, Map<String, Long> dates) {
        return catalog.withTimes(catalog.times().withWatches(dates));
    }
}
