package io.tidetable.wire;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The batch times from which a job's timers count. A timer that has yet to fire keeps its row past its deadline. That must not
 * bring back a row that expired while the field was a plain integer, least of all one that only some copies have swept away.
 *
 * <p>They are the lowest values of the fields of a source that takes nothing. A catalog of an earlier release has none, and its timers keep no row until the controller has {@link #upgraded} it.
 */
public final class TimerDates {
    /** Stands for the time at which the deploy takes effect, until that is known. */
    public static final long UNDATED = Long.MAX_VALUE;

    /** Name the ends of the {@link Gap}. No timer has such a name. */
    private static final String BACKED_UP = ":backed-up", RESTORED = ":restored";

    /** Names the date of all timers in an upgraded catalog, which does not know their names. */
    private static final String ALL = ":all";

    private static final String DEPLOYED = ":deployed";

    /** The batch time from a backup to the end of its restore, in which the first cluster went on firing timers. */
    public record Gap(long fromMillis, long toMillis) {
        public static final Gap NONE = new Gap(0, 0);

        public boolean holds(long timeMillis) {
            return fromMillis < timeMillis && timeMillis <= toMillis;
        }
    }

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

    /** The date of the job's timer of that name. */
    public static long since(Catalog catalog, String timer) {
        return of(catalog).getOrDefault(timer, ofAll(catalog));
    }

    /** {@link #UNDATED} unless the catalog is an upgraded one. */
    public static long ofAll(Catalog catalog) {
        return of(catalog).getOrDefault(ALL, UNDATED);
    }

    /** The catalog's job ran the epochs that have a later batch time than this, until another took its place. */
    public static long deployed(Catalog catalog) {
        return of(catalog).getOrDefault(DEPLOYED, 0L);
    }

    /**
     * The catalog with which an earlier release's job is to be deployed again, if it needs dates. Rows have expired under that
     * release in spite of their timers, and its checkpoints still hold them.
     */
    public static Optional<Catalog> upgraded(Catalog catalog) {
        if (areIn(catalog)
                || !catalog.hasTimers()
                || catalog.tables().stream().allMatch(table -> table.expiryMillis() == 0)) return Optional.empty();
        return Optional.of(with(catalog.nextVersion(), Map.of(ALL, UNDATED)));
    }

    /** Whether the job has timers whose fields the catalog does not name, as after an upgrade from 0.5.0 until the next deploy. */
    public static boolean areUnnamed(Catalog catalog) {
        return catalog.hasTimers() && (!areIn(catalog) || of(catalog).containsKey(ALL));
    }

    public static Gap gap(Catalog catalog) {
        Map<String, Long> dates = of(catalog);
        return new Gap(dates.getOrDefault(BACKED_UP, 0L), dates.getOrDefault(RESTORED, 0L));
    }

    /** The catalog with those timers' dates and no others. */
    public static Catalog with(Catalog catalog, Map<String, Long> timers) {
        return with(catalog, timers, gap(catalog));
    }

    /** Whether a timer that has yet to fire keeps a row with that deadline. */
    public static boolean keeps(long timerMillis, long sinceMillis, long deadline) {
        return timerMillis != 0 && timerMillis < deadline && deadline > sinceMillis;
    }

    private static Catalog with(Catalog catalog, Map<String, Long> timers, Gap gap) {
        if (!catalog.hasTimers() && !areIn(catalog)) return catalog;
        Map<String, Long> dates = new LinkedHashMap<>(timers);
        dates.put(BACKED_UP, gap.fromMillis);
        dates.put(RESTORED, gap.toMillis);
        List<Catalog.Field> entries = new ArrayList<>();
        dates.forEach(
                (name, date) -> entries.add(new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), date, false)));
        return catalog.with(new Catalog.Source(SOURCE, List.copyOf(entries), false));
    }

    /**
     * A deploy's catalog as it takes effect, with its {@link WatchDates} too.
     *
     * @param timeMillis the batch time of the last epoch that committed before it
     */
    public static Catalog dated(Catalog undated, long timeMillis) {
        Catalog catalog = WatchDates.dated(undated, timeMillis);
        if (!areIn(catalog)) return catalog;
        Map<String, Long> dates = of(catalog);
        dates.replaceAll((name, date) -> date == UNDATED ? timeMillis : date);
        dates.put(DEPLOYED, timeMillis);
        return with(catalog, dates);
    }

    /** The catalog of the deploy that ends a restore. */
    public static Catalog restored(Catalog catalog, Gap gap) {
        return with(catalog, of(catalog), gap);
    }
}
