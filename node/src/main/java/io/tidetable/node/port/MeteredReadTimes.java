package io.tidetable.node.port;

import io.tidetable.core.spi.meter.ReadTimes;
import io.tidetable.gateway.request.Latencies;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Takes the reads' times from the histogram that the metrics keep anyway. One thread. */
final class MeteredReadTimes implements ReadTimes {
    private final Latencies.Series reads;
    private Map<Long, Long> taken;

    MeteredReadTimes(Latencies.Series reads) {
        this.reads = reads;
        taken = reads.countsByBoundNanos();
    }

    @Override
    public List<Bucket> take() {
        Map<Long, Long> counts = reads.countsByBoundNanos();
        List<Bucket> added = new ArrayList<>();
        counts.forEach((nanos, count) -> {
            long before = taken.getOrDefault(nanos, 0L);
            if (count > before) added.add(new Bucket(TimeUnit.NANOSECONDS.toMicros(nanos), count - before));
        });
        taken = counts;
        return added;
    }
}
