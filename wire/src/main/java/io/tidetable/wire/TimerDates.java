package io.tidetable.wire;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The batch times from which a job's timers count. A timer that has yet to fire keeps its row past its deadline. That must not
 * bring back a row that expired while the field was a plain integer, least of all one that only some copies have swept away.
 *
 * <p>They are the lowest values of the fields of a source that takes nothing. A catalog of an earlier release has none.
 */
public final class TimerDates {
    /** Stands for the time at which the deploy takes effect, until that is known. */
    public static final long UNDATED = Long.MAX_VALUE;

    /** Names the time at which the cluster's restore ended. No timer has this name. */
    public static final String RESTORED = ":restored";

    private static final String SOURCE = Catalog.DECLARED_PREFIX + "timers";

    private TimerDates() {}

    public static boolean areIn(Catalog catalog) {
        return catalog.sourceIndex(SOURCE) >= 0;
    }

    /** By the timers' names. */
    public static Map<String, Long> of(Catalog catalog) {
        Map<String, Long> dates = new LinkedHashMap<>();
        if (areIn(catalog))
            for (Catalog.Field entry :
                    catalog.sources().get(catalog.sourceIndex(SOURCE)).fields()) dates.put(entry.name(), entry.least());
        return dates;
    }

    /** The catalog with those dates and no others. */
    public static Catalog with(Catalog catalog, Map<String, Long> dates) {
        if (dates.isEmpty() && !areIn(catalog)) return catalog;
        List<Catalog.Field> entries = new ArrayList<>();
        dates.forEach(
                (name, date) -> entries.add(new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), date, false)));
        return catalog.with(new Catalog.Source(SOURCE, List.copyOf(entries), false));
    }

    /**
     * A deploy's catalog as it takes effect.
     *
     * @param timeMillis the batch time of the last epoch that committed before it
     */
    public static Catalog dated(Catalog catalog, long timeMillis, boolean endsRestore) {
        Map<String, Long> dates = of(catalog);
        dates.replaceAll((name, date) -> date == UNDATED ? timeMillis : date);
        if (endsRestore && !dates.isEmpty()) dates.put(RESTORED, timeMillis);
        return with(catalog, dates);
    }
}
