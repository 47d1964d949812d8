package io.tidetable.node.port;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The time from a request's arrival to its reply, and the refusals. They outlive incarnations. */
public final class RequestMeters {
    private static final Duration[] BUCKETS = LongStream.of(
                    250, 1_000, 2_500, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 5_000_000)
            .mapToObj(micros -> Duration.ofNanos(micros * 1_000))
            .toArray(Duration[]::new);

    private final Timer reads;
    private final Timer standbyReads;
    private final Timer updates;
    private final Timer batches;
    private final Timer others;
    private final List<Counter> refusals;

    public RequestMeters(MeterRegistry registry) {
        reads = timer(registry, "read");
        standbyReads = timer(registry, "standby_read");
        updates = timer(registry, "update");
        batches = timer(registry, "produce");
        others = timer(registry, "other");
        refusals = Arrays.stream(Refusal.values())
                .map(reason -> Counter.builder("tidetable.node.refusals")
                        .description("Requests refused on the client port")
                        .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                        .register(registry))
                .toList();
    }

    Timer timer(Request request) {
        return switch (request) {
            case Request.Read read -> read.options().copy() == ReadOptions.Copy.STANDBY ? standbyReads : reads;
            case Request.ReadRows _ -> reads;
            case Request.Update _ -> updates;
            case Request.Produce _ -> batches;
            default -> others;
        };
    }

    /** Counts reads that were answered together. */
    void reads(int count, long nanos) {
        for (int i = 0; i < count; i++) reads.record(nanos, TimeUnit.NANOSECONDS);
    }

    void update(long nanos) {
        updates.record(nanos, TimeUnit.NANOSECONDS);
    }

    void count(Reply reply) {
        if (reply instanceof Reply.Refused refused)
            refusals.get(refused.reason().ordinal()).increment();
    }

    private static Timer timer(MeterRegistry registry, String kind) {
        return Timer.builder("tidetable.node.request.duration")
                .description("From a request's arrival on the client port to its reply")
                .tag("kind", kind)
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
