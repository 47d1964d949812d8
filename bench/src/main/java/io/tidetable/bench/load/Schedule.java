package io.tidetable.bench.load;

import java.util.ArrayList;
import java.util.List;

/** An open loop's timetable: stretches of evenly spaced items, each at its own rate. Times count from the run's start. */
public final class Schedule {
    /** It begins where the one before it ends. */
    public record Stretch(double perSecond, double untilSecond) {}

    private record Span(double fromNanos, double firstItem, double gapNanos) {}

    private final List<Span> spans = new ArrayList<>();
    private final long total;

    public Schedule(Stretch... stretches) {
        double second = 0;
        double items = 0;
        for (Stretch stretch : stretches) {
            spans.add(new Span(second * 1e9, items, 1e9 / stretch.perSecond));
            items += (stretch.untilSecond - second) * stretch.perSecond;
            second = stretch.untilSecond;
        }
        total = Math.round(items);
    }

    public long total() {
        return total;
    }

    public long dueNanos(long item) {
        int at = spans.size() - 1;
        while (at > 0 && spans.get(at).firstItem > (double) item) at--;
        Span span = spans.get(at);
        return (long) (span.fromNanos + ((double) item - span.firstItem) * span.gapNanos);
    }

    /** How many items are due before that time. */
    public long dueBefore(long nanos) {
        int at = spans.size() - 1;
        while (at > 0 && spans.get(at).fromNanos > (double) nanos) at--;
        Span span = spans.get(at);
        return Math.clamp(
                (long) Math.ceil(span.firstItem + ((double) nanos - span.fromNanos) / span.gapNanos), 0, total);
    }
}
