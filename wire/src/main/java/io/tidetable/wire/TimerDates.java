package io.tidetable.wire;

import io.tidetable.wire.timer.FailureMark;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The batch times from which a job's timers count. A timer that has yet to fire keeps its row past its deadline. That must not
 * bring back a row that expired while the field was a plain integer, least of all one that only some copies have swept away.
 *
 * @param allMillis the one date of all timers, if they are {@link Kind#UNNAMED}
 * @param deployedMillis the catalog's job ran the epochs that have a later batch time than this, until another took its place
 */
public record TimerDates(Kind kind, Map<String, Long> byTimer, long allMillis, long deployedMillis, Gap restoreGap) {
    /** Stands for the time at which the deploy takes effect, until that is known. */
    public static final long UNDATED = Long.MAX_VALUE;

    public static final TimerDates NONE = new TimerDates(Kind.NONE, Map.of(), 0, 0, Gap.NONE);

    /** Stands among the timers' names for all event timers of a job that 0.6.0 or an earlier release deployed. */
    private static final String EVENT_TIMERS = "*";

    public enum Kind {
        /** No job has had timers, or a release before 0.6.0 deployed it. Its timers keep no row until it is {@link #upgraded}. */
        NONE,
        /** The catalog has been {@link #upgraded}, and does not know its timers' names. */
        UNNAMED,
        NAMED
    }

    /** The batch time from a backup to the end of its restore, in which the first cluster went on firing timers. */
    public record Gap(long fromMillis, long toMillis) {
        public static final Gap NONE = new Gap(0, 0);

        public boolean holds(long timeMillis) {
            return fromMillis < timeMillis && timeMillis <= toMillis;
        }
    }

    public static boolean areIn(Catalog catalog) {
        return in(catalog).kind != Kind.NONE;
    }

    /** By the timers' names. */
    public static Map<String, Long> of(Catalog catalog) {
        return in(catalog).byTimer;
    }

    /** The date of the event timers that the catalog does not name. {@link #UNDATED} unless the catalog is an upgraded one. */
    public static long ofEventTimers(Catalog catalog) {
        return of(catalog).getOrDefault(EVENT_TIMERS, UNDATED);
    }

    /** Up to 0.6.0, which recorded no duties, an event timer kept no row, and so had no date. This gives them one. */
    public static Catalog withEventTimers(Catalog catalog) {
        if (!areIn(catalog) || !catalog.duties().isEmpty()) return catalog;
        TimerDates before = in(catalog);
        Map<String, Long> dates = new TreeMap<>(before.byTimer);
        dates.putIfAbsent(EVENT_TIMERS, UNDATED);
        return new TimerDates(before.kind, dates, before.allMillis, before.deployedMillis, before.restoreGap)
                .into(catalog);
    }

    /** {@link #UNDATED} unless the catalog is an upgraded one. */
    public static long ofAll(Catalog catalog) {
        return in(catalog).kind == Kind.UNNAMED ? in(catalog).allMillis : UNDATED;
    }

    public static long deployed(Catalog catalog) {
        return in(catalog).deployedMillis;
    }

    public static Gap gap(Catalog catalog) {
        return in(catalog).restoreGap;
    }

    /**
     * The catalog with which an earlier release's job is to be deployed again, if it needs dates. Rows have expired under that
     * release in spite of their timers, and its checkpoints still hold them.
     */
    public static Optional<Catalog> upgraded(Catalog catalog) {
        if (areIn(catalog) || !catalog.hasTimers() || !catalog.rowsMayExpire()) return Optional.empty();
        return Optional.of(new TimerDates(Kind.UNNAMED, Map.of(), UNDATED, 0, Gap.NONE).into(catalog.nextVersion()));
    }

    /** Whether the job has timers whose fields the catalog does not name, as after an upgrade from 0.5.0 until the next deploy. */
    public static boolean areUnnamed(Catalog catalog) {
        return catalog.hasTimers() && in(catalog).kind != Kind.NAMED;
    }

    /** The catalog with those timers' dates and no others. */
    public static Catalog with(Catalog catalog, Map<String, Long> timers) {
        if (!catalog.hasTimers() && !areIn(catalog)) return catalog;
        return new TimerDates(Kind.NAMED, timers, 0, 0, gap(catalog)).into(catalog);
    }

    /** Whether a timer that has yet to fire keeps a row with that deadline. */
    public static boolean keeps(long timerMillis, long sinceMillis, long deadline) {
        return FailureMark.dueTime(timerMillis) != 0 && timerMillis < deadline && deadline > sinceMillis;
    }

    /**
     * A deploy's catalog as it takes effect, with its {@code WatchDates} and those of its histories and clocks too.
     *
     * @param timeMillis the batch time of the last epoch that committed before it
     */
    public static Catalog dated(Catalog undated, long timeMillis) {
        DeployTimes times = undated.times();
        Catalog catalog = undated.withTimes(times.withWatches(dated(times.watches(), timeMillis)))
                .declaring(draft -> {
                    draft.derivations = draft.derivations.dated(timeMillis);
                    draft.awaitedClocks.replaceAll((table, clocks) -> clocks.stream()
                            .map(clock -> clock.dated(timeMillis))
                            .toList());
                });
        if (!areIn(catalog)) return catalog;
        TimerDates before = in(catalog);
        long all = before.allMillis == UNDATED ? timeMillis : before.allMillis;
        return new TimerDates(before.kind, dated(before.byTimer, timeMillis), all, timeMillis, before.restoreGap)
                .into(catalog);
    }

    private static Map<String, Long> dated(Map<String, Long> undated, long timeMillis) {
        Map<String, Long> dates = new TreeMap<>(undated);
        dates.replaceAll((name, date) -> date == UNDATED ? timeMillis : date);
        return dates;
    }

    /** The catalog of the deploy that ends a restore. */
    public static Catalog restored(Catalog catalog, Gap gap) {
        if (!catalog.hasTimers() && !areIn(catalog)) return catalog;
        TimerDates before = in(catalog);
        Kind kind = areIn(catalog) ? before.kind : Kind.NAMED;
        return new TimerDates(kind, before.byTimer, before.allMillis, before.deployedMillis, gap).into(catalog);
    }

    private static TimerDates in(Catalog catalog) {
        return catalog.times().timers();
    }

    private Catalog into(Catalog catalog) {
        return catalog.withTimes(catalog.times().withTimers(this));
    }
}
