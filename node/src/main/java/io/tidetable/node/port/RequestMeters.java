package io.tidetable.node.port;

import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.tidetable.core.spi.meter.ReadTimes;
import io.tidetable.gateway.request.Latencies;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/** The time from a request's arrival to its reply, and the refusals. They outlive incarnations. */
public final class RequestMeters {
    private static final List<Duration> BUCKETS = LongStream.of(
                    250, 1_000, 2_500, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 5_000_000)
            .mapToObj(micros -> Duration.ofNanos(micros * 1_000))
            .toList();

    private final Latencies.Series reads;
    private final Latencies.Series standbyReads;
    private final Latencies.Series updates;
    private final Latencies.Series batches;
    private final Latencies.Series others;
    private final List<Counter> refusals;

    public RequestMeters(PrometheusMeterRegistry registry) {
        var durations = Latencies.register(
                registry,
                "tidetable_node_request_duration_seconds",
                "From a request's arrival on the client port to its reply",
                BUCKETS);
        reads = durations.labelled(Labels.of("kind", "read"));
        standbyReads = durations.labelled(Labels.of("kind", "standby_read"));
        updates = durations.labelled(Labels.of("kind", "update"));
        batches = durations.labelled(Labels.of("kind", "produce"));
        others = durations.labelled(Labels.of("kind", "other"));
        refusals = Arrays.stream(Refusal.values())
                .map(reason -> Counter.builder("tidetable.node.refusals")
                        .description("Requests refused on the client port")
                        .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                        .register(registry))
                .toList();
    }

    Latencies.Series timer(Request request) {
        return switch (request) {
            case Request.Read read -> read.options().copy() == ReadOptions.Copy.STANDBY ? standbyReads : reads;
            case Request.ReadRows _ -> reads;
            case Request.Update _, Request.Detour _ -> updates;
            case Request.Produce _ -> batches;
            default -> others;
        };
    }

    /** Counts reads that were answered together. */
    void reads(int count, long nanos) {
        reads.record(count, nanos);
    }

    public ReadTimes readTimes() {
        return new MeteredReadTimes(reads);
    }

    void update(long nanos) {
        updates.record(1, nanos);
    }

    void count(Reply reply) {
        if (reply instanceof Reply.Refused refused)
            refusals.get(refused.reason().ordinal()).increment();
    }
}
