package io.tidetable.kafka.source;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tidetable.kafka.record.FieldCensus;
import java.util.List;

/** One feed's gauges. They go with it, since a lag of 0 for a source that nobody reads would look like health. */
final class FeedMeters implements AutoCloseable {
    private final MeterRegistry registry;
    private final List<Meter> gauges;
    private final MultiGauge unread;
    private final MultiGauge absent;
    private boolean closed;

    FeedMeters(Feed feed, Tags tags, MeterRegistry registry) {
        this.registry = registry;
        gauges = List.of(
                Gauge.builder("tidetable.kafka.lag.offsets", feed::knownLagOffsets)
                        .description("Offsets that Kafka holds and no epoch has committed")
                        .tags(tags)
                        .register(registry),
                Gauge.builder("tidetable.kafka.backlog.seconds", () -> feed.backlogNanos() / 1e9)
                        .description("Age of the oldest record that may not have been read")
                        .tags(tags)
                        .register(registry));
        unread = MultiGauge.builder("tidetable.kafka.unread.field")
                .description("A field that arrives, and that the source does not declare")
                .tags(tags)
                .register(registry);
        absent = MultiGauge.builder("tidetable.kafka.absent.field")
                .description("A field that the source declares, and that does not arrive")
                .tags(tags)
                .register(registry);
    }

    synchronized void show(FieldCensus fields) {
        if (closed) return;
        show(unread, fields.unread());
        show(absent, fields.absent());
    }

    private static void show(MultiGauge gauge, List<String> fields) {
        gauge.register(fields.stream()
                .map(field -> MultiGauge.Row.of(Tags.of("field", field), 1))
                .toList());
    }

    @Override
    public synchronized void close() {
        closed = true;
        gauges.forEach(registry::remove);
        show(unread, List.of());
        show(absent, List.of());
    }
}
