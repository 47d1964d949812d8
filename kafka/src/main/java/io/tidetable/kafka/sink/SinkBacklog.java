package io.tidetable.kafka.sink;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a sink has yet to write, for status and metrics. The gauges go with the sink, which may move to another node. */
final class SinkBacklog implements AutoCloseable {

    private static final Duration WORTH_TELLING = Duration.ofSeconds(5);
    private static final long UNKNOWN = -1;

    private final String output;
    private final MeterRegistry registry;
    private final List<Meter> gauges;

    /** Null until the brokers have said where the sink stands. */
    private volatile @Nullable SinkProgress progress;

    private volatile long records = UNKNOWN;

    /** All that had committed by then has been written. */
    private volatile long caughtUpNanos = System.nanoTime();

    SinkBacklog(String output, MeterRegistry registry) {
        this.output = output;
        this.registry = registry;
        gauges = List.of(
                gauge("backlog.records", "Committed records that are kept, and not in Kafka yet", () -> known(records)),
                gauge("backlog.seconds", "How old the first of them may be", () -> age().toMillis() / 1e3),
                gauge(
                        "missed.records",
                        "Records that the output dropped before they were written, or that were given up",
                        () -> known(missed())));
    }

    void moved(SinkProgress written) {
        progress = written;
    }

    void caughtUpWith(long nanos) {
        caughtUpNanos = nanos;
    }

    /** Null until the brokers have said where the sink stands. */
    @Nullable
    OutputCursor cursor() {
        SinkProgress written = progress;
        return written == null ? null : written.cursor();
    }

    /** Blocks. */
    void count(SinkPages pages) {
        OutputCursor written = cursor();
        if (written != null) records = count(pages, written);
    }

    Optional<String> problem() {
        long count = records;
        Duration age = age();
        return count > 0 && age.compareTo(WORTH_TELLING) > 0
                ? Optional.of(String.format(Locale.ROOT, "%,d records and up to %d s behind", count, age.toSeconds()))
                : Optional.empty();
    }

    Optional<String> note() {
        SinkProgress written = progress;
        if (written == null || missed() == 0) return Optional.empty();
        String count = written.missedMore()
                ? "an unknown number of"
                : String.format(Locale.ROOT, "%,d", written.missedRecords());
        return Optional.of(
                count
                        + " records were dropped by the output while it had no sink, or were refused by the brokers and given up");
    }

    @Override
    public void close() {
        gauges.forEach(registry::remove);
    }

    /** Of records from a backup, it counts only those of the cluster that the cursor is in. */
    private static long count(SinkPages pages, OutputCursor cursor) {
        try {
            OutputPage page = Futures.await(pages.read(cursor, 1, Duration.ZERO));
            return page.records().size() + page.backlog();
        } catch (RuntimeException e) {
            return UNKNOWN;
        }
    }

    private Duration age() {
        return records == 0 ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - caughtUpNanos);
    }

    private long missed() {
        SinkProgress written = progress;
        return written == null || written.missedMore() ? UNKNOWN : written.missedRecords();
    }

    private static double known(long count) {
        return count == UNKNOWN ? Double.NaN : (double) count;
    }

    private Meter gauge(String name, String description, Supplier<Number> value) {
        return Gauge.builder("tidetable.kafka.sink." + name, value)
                .description(description)
                .tag("output", output)
                .register(registry);
    }
}
