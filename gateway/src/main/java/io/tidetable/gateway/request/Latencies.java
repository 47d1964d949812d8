package io.tidetable.gateway.request;

import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * A Prometheus histogram of durations, with the series that a Micrometer timer has. Unlike such a timer it counts a whole
 * batch of requests in one step. A timer would take about as long for each read as finding its row does. Any thread.
 */
public final class Latencies implements MultiCollector {
    private static final double NANOS_PER_SECOND = 1e9;

    private final String name;
    private final String help;
    private final long[] boundsNanos;
    private final Map<Labels, Series> series = new ConcurrentHashMap<>();

    /** The durations with one set of labels. */
    public final class Series {
        private final LongAdder[] counts =
                Stream.generate(LongAdder::new).limit(boundsNanos.length + 1L).toArray(LongAdder[]::new);
        private final DoubleAdder sumNanos = new DoubleAdder();
        private final TimeWindowMax longest = new TimeWindowMax(Clock.SYSTEM, DistributionStatisticConfig.DEFAULT);

        /** How many requests each bucket has had. The last bucket also gets those that were slower than its bound. */
        public Map<Long, Long> countsByBoundNanos() {
            Map<Long, Long> byBound = new HashMap<>();
            for (int i = 0; i < counts.length; i++)
                byBound.merge(boundsNanos[Math.min(i, boundsNanos.length - 1)], counts[i].sum(), Long::sum);
            return byBound;
        }

        /** Counts so many requests, each of which took that long. */
        public void record(int requests, long nanos) {
            int bucket = 0;
            while (bucket < boundsNanos.length && nanos > boundsNanos[bucket]) bucket++;
            counts[bucket].add(requests);
            sumNanos.add((double) requests * (double) nanos);
            if (requests > 0) longest.record((double) nanos, TimeUnit.NANOSECONDS);
        }
    }

    private Latencies(String name, String help, List<Duration> buckets) {
        this.name = name;
        this.help = help;
        boundsNanos = buckets.stream().mapToLong(Duration::toNanos).toArray();
    }

    public static Latencies register(
            PrometheusMeterRegistry registry, String name, String help, List<Duration> buckets) {
        var latencies = new Latencies(name, help, buckets);
        registry.getPrometheusRegistry().register(latencies);
        return latencies;
    }

    public Series labelled(Labels labels) {
        return series.computeIfAbsent(labels, _ -> new Series());
    }

    @Override
    public MetricSnapshots collect() {
        double[] bounds = DoubleStream.concat(
                        Arrays.stream(boundsNanos).mapToDouble(nanos -> nanos / NANOS_PER_SECOND),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        HistogramSnapshot.Builder histogram =
                HistogramSnapshot.builder().name(name).help(help);
        GaugeSnapshot.Builder longest =
                GaugeSnapshot.builder().name(name + "_max").help(help);
        series.forEach((labels, one) -> {
            long[] counts = Arrays.stream(one.counts).mapToLong(LongAdder::sum).toArray();
            histogram.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                    .sum(one.sumNanos.sum() / NANOS_PER_SECOND)
                    .build());
            longest.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(one.longest.poll(TimeUnit.SECONDS))
                    .build());
        });
        return MetricSnapshots.of(histogram.build(), longest.build());
    }
}
