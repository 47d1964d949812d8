package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** What one probe has seen: a value for each call, by the time at which the call began. */
final class Samples {
    /** A second misses its service level if more than this share of its calls do. */
    private static final double TOLERATED_SHARE = 0.02;

    private record Sample(long at, long value) {}

    private final List<Sample> samples;

    Samples() {
        this(new ArrayList<>());
    }

    private Samples(List<Sample> samples) {
        this.samples = samples;
    }

    void add(long at, long value) {
        samples.add(new Sample(at, value));
    }

    /** For a call that is simply good or bad. */
    void add(long at, boolean bad) {
        add(at, bad ? 1 : 0);
    }

    Samples between(long from, long to) {
        return new Samples(samples.stream()
                .filter(sample -> sample.at >= from && sample.at < to)
                .toList());
    }

    double badPercent() {
        return 100.0
                * (double) samples.stream().filter(sample -> sample.value > 0).count()
                / samples.size();
    }

    long percentile(int percent) {
        long[] sorted = samples.stream().mapToLong(Sample::value).sorted().toArray();
        return sorted.length == 0
                ? 0
                : sorted[Math.min(sorted.length - 1, (int) ((long) sorted.length * percent / 100))];
    }

    /** When the bad calls began, in those seconds that had too many of them. */
    LongStream missesOfLevel(LongPredicate bad) {
        return samples.stream().collect(Collectors.groupingBy(sample -> sample.at / SECOND)).values().stream()
                .flatMapToLong(second -> {
                    long[] misses = second.stream()
                            .filter(sample -> bad.test(sample.value))
                            .mapToLong(Sample::at)
                            .toArray();
                    return misses.length > TOLERATED_SHARE * second.size() ? LongStream.of(misses) : LongStream.empty();
                });
    }
}
