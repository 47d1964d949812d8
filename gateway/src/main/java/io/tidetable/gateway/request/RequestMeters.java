package io.tidetable.gateway.request;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** The latency and errors of one protocol's requests. */
public final class RequestMeters {
    /** They include the service levels of 10, 20 and 50 ms. */
    private static final List<Duration> BUCKETS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 2500, 10_000)
            .mapToObj(Duration::ofMillis)
            .toList();

    private final Map<Operation, Latencies.Series> timers = new EnumMap<>(Operation.class);
    private final Map<Failure.Kind, Counter> errors = new EnumMap<>(Failure.Kind.class);

    /** For all protocols of a node. */
    public static Latencies durations(PrometheusMeterRegistry registry) {
        return Latencies.register(
                registry,
                "tidetable_gateway_request_duration_seconds",
                "Time from a request's last byte to its answer",
                BUCKETS);
    }

    public RequestMeters(MeterRegistry registry, Latencies durations, String protocol) {
        for (Operation operation : Operation.values())
            timers.put(
                    operation,
                    durations.labelled(
                            Labels.of("operation", operation.name().toLowerCase(Locale.ROOT), "protocol", protocol)));
        for (Failure.Kind kind : Failure.Kind.values())
            errors.put(
                    kind,
                    Counter.builder("tidetable.gateway.errors")
                            .description("Requests answered with an error")
                            .tags("protocol", protocol, "error", kind.code())
                            .register(registry));
    }

    public void answered(Operation operation, int requests, long nanos) {
        Objects.requireNonNull(timers.get(operation)).record(requests, nanos);
    }

    public void failed(Failure.Kind kind) {
        Objects.requireNonNull(errors.get(kind)).increment();
    }
}
