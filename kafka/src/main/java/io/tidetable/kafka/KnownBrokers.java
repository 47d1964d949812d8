package io.tidetable.kafka;
import java.util.stream.Stream;
import java.util.Map;
import java.util.List;
import java.util.HashMap;
import org.apache.kafka.common.Node;
import org.apache.kafka.clients.CommonClientConfigs;

/**
 * The brokers that a source or a sink last heard of. Its clients are made anew after trouble, and must find Kafka then, even if
 * the brokers that the settings name have gone. Any thread.
 */
final class KnownBrokers {
    private volatile List<String> addresses = List.of();

    void learn(Stream<Node> brokers) {
        List<String> found = brokers.filter(broker -> broker != null && !broker.isEmpty())
                .map(broker -> (broker.host().contains(":") ? "[%s]:%s" : "%s:%s").formatted(broker.host(), broker.port()))
                .distinct()
                .toList();
        if (!found.isEmpty()) addresses = found;
    }

    /** The settings, with the known brokers beside those that they name. */
    Map<String, String> addTo(Map<String, String> settings) {
        Map<String, String> more = new HashMap<>(settings);
        for (String address : addresses)
            more.merge(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, address, (named, known) -> named + "," + known);
        return more;
    }
}
