package io.tidetable.bench.measure;

import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Schedule;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.NavigableMap;

/** Works out each event's time from due to readable, and the lag and backlog of each second, once a run is over. */
public final class Freshness {
    private static final long MILLI = 1_000_000;

    private final Schedule schedule;
    private final int seconds;
    private final long countedUntilMillis;
    private final Meter meter;

    private Freshness(Plan plan, int intervalMillis, Meter meter) {
        this.schedule = plan.eventSchedule();
        this.seconds = plan.totalSeconds();
        this.countedUntilMillis = seconds * 1000L + 2L * intervalMillis;
        this.meter = meter;
    }

    public static void measure(
            Plan plan, int intervalMillis, List<Evidence.StreamLog> streams, EpochWatch watch, Meter into) {
        Freshness freshness = new Freshness(plan, intervalMillis, into);
        NavigableMap<Long, Long> readable = watch.readableMillis();
        long never = freshness.countedUntilMillis + Meter.SLOW_NANOS / MILLI;
        for (Evidence.StreamLog stream : streams) {
            long next = 0;
            for (Reply.Mark mark : stream.marks()) {
                freshness.add(next, mark.to(), readable.getOrDefault(mark.epoch(), never));
                next = mark.to();
            }
            freshness.add(next, freshness.schedule.total(), never);
        }
    }

    /** These events of a stream became readable together. */
    private void add(long from, long to, long readableMillis) {
        if (from >= to) return;
        long oldestMillis = schedule.dueNanos(from) / MILLI;
        for (long at = from; at < to; ) {
            long dueMillis = schedule.dueNanos(at) / MILLI;
            long next = Math.clamp(schedule.dueBefore((dueMillis + 1) * MILLI), at + 1, to);
            meter.time(Timing.FRESHNESS, dueMillis * MILLI, (readableMillis - dueMillis) * MILLI, next - at);
            if (readableMillis <= countedUntilMillis)
                meter.count(Count.EVENTS, meter.second(dueMillis * MILLI), next - at);
            at = next;
        }
        for (int second = meter.second(oldestMillis * MILLI);
                second <= meter.second(readableMillis * MILLI);
                second++) {
            long endMillis = (second + 1) * 1000L;
            meter.lag(second, Math.min(readableMillis, endMillis) - oldestMillis);
            if (readableMillis > endMillis)
                meter.count(Count.BACKLOG, second, Math.clamp(schedule.dueBefore(endMillis * MILLI), from, to) - from);
        }
    }
}
