package io.tidetable.gateway.request;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The latency and errors of one protocol's requests. */
public final class RequestMeters {
    /** They include the service levels of 10, 20 and 50 ms. */
    private static final Duration[] BUCKETS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 2500, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Map<Operation, Timer> timers = new EnumMap<>(Operation.class);
    private final Map<Failure.Kind, Counter> errors = new EnumMap<>(Failure.Kind.class);

    public RequestMeters(MeterRegistry registry, String protocol) {
        for (Operation operation : Operation.values())
            timers.put(
                    operation,
                    Timer.builder("tidetable.gateway.request.duration")
                            .description("Time from a request's last byte to its answer")
                            .tags(
                                    "protocol",
                                    protocol,
                                    "operation",
                                    operation.name().toLowerCase(Locale.ROOT))
                            .serviceLevelObjectives(BUCKETS)
                            .register(registry));
        for (Failure.Kind kind : Failure.Kind.values())
            errors.put(
                    kind,
                    Counter.builder("tidetable.gateway.errors")
                            .description("Requests answered with an error")
                            .tags("protocol", protocol, "error", kind.code())
                            .register(registry));
    }

    public void answered(Operation operation, long nanos) {
        Objects.requireNonNull(timers.get(operation)).record(nanos, TimeUnit.NANOSECONDS);
    }

    public void failed(Failure.Kind kind) {
        Objects.requireNonNull(errors.get(kind)).increment();
    }
}
