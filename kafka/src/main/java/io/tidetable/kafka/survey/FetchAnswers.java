package io.tidetable.kafka.survey;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/**
 * When each broker last answered a consumer. A consumer's lag is that of the last answer, however old that is, and it stays 0 while
 * the broker is dead. For the consumer's thread.
 */
public final class FetchAnswers {
    private static final class Broker {
        final Metric answers;
        double seen;
        OptionalLong nanos = OptionalLong.empty();

        Broker(Metric answers) {
            this.answers = answers;
            seen = count();
        }

        double count() {
            return (Double) answers.metricValue();
        }
    }

    private final Consumer<?, ?> consumer;
    private final Map<Integer, Broker> brokers = new HashMap<>();
    private long lastPollsNanos = System.nanoTime();

    public FetchAnswers(Consumer<?, ?> consumer) {
        this.consumer = consumer;
    }

    /** Call after each turn of polls. An answer may have waited in the socket since the turn before, so it gets that one's time. */
    public void onPolled(long beganNanos) {
        for (Broker broker : brokers.values()) {
            double count = broker.count();
            if (count != broker.seen) broker.nanos = OptionalLong.of(lastPollsNanos);
            broker.seen = count;
        }
        lastPollsNanos = beganNanos;
    }

    /** A moment that is no later than the broker's last answer. Empty if it has given none since the first call. */
    public OptionalLong lastOf(int broker) {
        Broker known = brokers.computeIfAbsent(
                broker,
                id -> consumer.metrics().entrySet().stream()
                        .filter(metric -> countsAnswersOf(metric.getKey(), id))
                        .map(metric -> new Broker(metric.getValue()))
                        .findFirst()
                        .orElse(null));
        return known == null ? OptionalLong.empty() : known.nanos;
    }

    private static boolean countsAnswersOf(MetricName name, int broker) {
        return name.name().equals("response-total")
                && Objects.equals(name.tags().get("node-id"), "node-" + broker);
    }
}
