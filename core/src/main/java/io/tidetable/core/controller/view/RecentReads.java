package io.tidetable.core.controller.view;

import io.tidetable.core.spi.meter.ReadTimes;
import io.tidetable.wire.view.JobView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The times of all nodes' reads, over the present period and the one before. */
final class RecentReads {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** @param reads by each bucket's upper bound */
    private record Period(long sinceNanos, Map<Long, Long> reads) {}

    private Period previous;
    private Period present;

    RecentReads(long now) {
        previous = new Period(now, Map.of());
        present = new Period(now, new TreeMap<>());
    }

    void add(List<ReadTimes.Bucket> buckets, long now) {
        if (now - present.sinceNanos > PERIOD_NANOS) {
            previous = present;
            present = new Period(now, new TreeMap<>());
        }
        for (ReadTimes.Bucket bucket : buckets) present.reads.merge(bucket.upToMicros(), bucket.reads(), Long::sum);
    }

    JobView.Reads view(long now) {
        Map<Long, Long> both = new TreeMap<>(previous.reads);
        present.reads.forEach((micros, reads) -> both.merge(micros, reads, Long::sum));
        double reads = both.values().stream().mapToDouble(Long::doubleValue).sum();
        return new JobView.Reads(
                1e9 * reads / Math.max(1, now - previous.sinceNanos),
                microsOf(both, 0.5 * reads),
                microsOf(both, 0.99 * reads));
    }

    /** The time within which that many of the quickest reads were answered. */
    private static long microsOf(Map<Long, Long> buckets, double quickest) {
        long reads = 0;
        for (Map.Entry<Long, Long> bucket : buckets.entrySet()) {
            reads += bucket.getValue();
            if (reads >= quickest) return bucket.getKey();
        }
        return 0;
    }
}
