package io.tidetable.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The batch times from which a job takes its tables' changes. A row that had expired by then is not reported. Only some copies
 * of its partition still hold it, since an unwatched table is swept without lineage.
 *
 * <p>They are kept as {@link TimerDates} are. A table has none if it was watched from its start.
 */
public final class WatchDates {
    private static final String SOURCE = Catalog.DECLARED_PREFIX + "watches";

    /** The date of a table that has been watched from its start. */
    public static final long ALWAYS = Long.MIN_VALUE;

    private WatchDates() {}

    public static boolean areIn(Catalog catalog) {
        return catalog.sourceIndex(SOURCE) >= 0;
    }

    /** The catalog with this date for the table, in place of any that it had. */
    public static Catalog withDate(Catalog catalog, String table, long timeMillis) {
        return with(
                catalog,
                Stream.concat(
                                entries(catalog).filter(entry -> !entry.name().equals(table)),
                                Stream.of(entry(table, timeMillis)))
                        .toList());
    }

    /** Expiries of the table are reported if their deadline is later than this. */
    public static long since(Catalog catalog, String table) {
        return entry(catalog, table).map(Catalog.Field::least).orElse(ALWAYS);
    }

    /** A deploy's catalog with its dates. A table keeps its date for as long as every job watches it. */
    public static Catalog deploy(Catalog catalog, Catalog previous) {
        List<Catalog.Field> entries = new ArrayList<>();
        for (int table = 0; table < previous.tables().size(); table++) {
            if (!catalog.isWatched(table)) continue;
            String name = catalog.tables().get(table).name();
            Optional<Catalog.Field> known = entry(previous, name);
            if (known.isPresent()) entries.add(known.get());
            else if (!previous.isWatched(table)) entries.add(entry(name, TimerDates.UNDATED));
        }
        return with(catalog, entries);
    }

    /** As {@link TimerDates#dated}. */
    static Catalog dated(Catalog catalog, long timeMillis) {
        return with(
                catalog,
                entries(catalog)
                        .map(entry -> entry.least() == TimerDates.UNDATED ? entry(entry.name(), timeMillis) : entry)
                        .toList());
    }

    private static Stream<Catalog.Field> entries(Catalog catalog) {
        int source = catalog.sourceIndex(SOURCE);
        return source < 0 ? Stream.empty() : catalog.sources().get(source).fields().stream();
    }

    private static Optional<Catalog.Field> entry(Catalog catalog, String table) {
        return entries(catalog).filter(entry -> entry.name().equals(table)).findFirst();
    }

    private static Catalog.Field entry(String table, long date) {
        return new Catalog.Field(table, FieldType.INTEGER, 0, List.of(), date, false);
    }

    private static Catalog with(Catalog catalog, List<Catalog.Field> entries) {
        if (entries.isEmpty() && !areIn(catalog)) return catalog;
        return catalog.with(new Catalog.Source(SOURCE, List.copyOf(entries), false));
    }
}
