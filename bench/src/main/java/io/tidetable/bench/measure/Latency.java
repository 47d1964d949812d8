package io.tidetable.bench.measure;

import org.HdrHistogram.Histogram;

/** Percentiles, rounded up by under 1%. All are 0 if nothing was timed. */
public record Latency(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    public static Latency of(Histogram micros) {
        return new Latency(
                micros.getTotalCount(),
                millis(micros, 50),
                millis(micros, 99),
                millis(micros, 99.9),
                millis(micros, 100));
    }

    private static double millis(Histogram micros, double percentile) {
        return (double) micros.getValueAtPercentile(percentile) / 1000;
    }
}
