package io.tidetable.engine.store.timer;

import io.tidetable.engine.spill.SpilledRecords;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.TimerDates;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says whether a row of one table is live. It outlives its deadline while a timer that was due before that has yet to fire, as
 * in an outage, a pause or a burst, since on time the firing would have renewed it. Nothing is written for this, so it costs no
 * memory however many rows it keeps. Readers, folds and the sweepers of all copies go by the same rule.
 */
public final class UnfiredTimers {
    public static final UnfiredTimers NONE = new UnfiredTimers(List.of(), TimerDates.Gap.NONE);

    /**
     * @param field its position in the table
     * @param offset where it lies among a row's fields
     * @param sinceMillis rows whose deadline is no later than this expired before the field was a timer
     */
    record Timer(SpilledRecords records, int field, int offset, long sinceMillis) {
        long in(long row) {
            return records.timer(row, field, offset);
        }
    }

    /** That of the cluster's restore, if it had one. */
    public final TimerDates.Gap gap;

    private final List<Timer> timers;

    private UnfiredTimers(List<Timer> timers, TimerDates.Gap gap) {
        this.timers = timers;
        this.gap = gap;
    }

    /** These and one more, of the same table. */
    public UnfiredTimers and(SpilledRecords records, int field, int offset, long sinceMillis, TimerDates.Gap gap) {
        var added = new Timer(records, field, offset, sinceMillis);
        return new UnfiredTimers(
                Stream.concat(timers.stream(), Stream.of(added)).toList(), gap);
    }

    public boolean isLive(long row, int form, long timeMillis) {
        return Version.isUnexpired(row, form, timeMillis) || keep(row, form);
    }

    /** Whether one of the row's timers is set for a time from the first to just before the second. */
    public boolean anyBetween(long row, long from, long to) {
        for (Timer timer : timers) {
            long time = timer.in(row);
            if (time >= from && time < to) return true;
        }
        return false;
    }

    private boolean keep(long row, int form) {
        long deadline = Version.mark(row, form);
        for (Timer timer : timers) if (TimerDates.keeps(timer.in(row), timer.sinceMillis, deadline)) return true;
        return false;
    }
}
