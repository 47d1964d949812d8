package io.tidetable.kafka.common;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.Node;

/**
 * The brokers that a source or a sink last heard of. Its clients are made anew after trouble, and must find Kafka then, even if
 * the brokers that the settings name have gone. Any thread.
 */
public final class KnownBrokers {
    /** News of this age is better than the settings, which may name a broker that has been cut off from the others. */
    private static final Duration FRESH = Duration.ofSeconds(2);

    private volatile List<String> addresses = List.of();
    private volatile long learntNanos;

    public static String address(Node broker) {
        return (broker.host().contains(":") ? "[%s]:%s" : "%s:%s").formatted(broker.host(), broker.port());
    }

    public void learn(Stream<Node> brokers) {
        learn(brokers.filter(broker -> broker != null && !broker.isEmpty())
                .map(KnownBrokers::address)
                .collect(Collectors.toSet()));
    }

    public void learn(Set<String> found) {
        if (found.isEmpty()) return;
        learntNanos = System.nanoTime();
        addresses = found.stream().sorted().toList();
    }

    /** The settings, with the known brokers in place of those that they name, or beside those once the news is old. */
    Map<String, String> addTo(Map<String, String> settings) {
        List<String> all = new ArrayList<>(addresses);
        if (all.isEmpty() || System.nanoTime() - learntNanos > FRESH.toNanos())
            all.add(settings.get(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG));
        Map<String, String> changed = new HashMap<>(settings);
        changed.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, String.join(",", all));
        return changed;
    }
}
