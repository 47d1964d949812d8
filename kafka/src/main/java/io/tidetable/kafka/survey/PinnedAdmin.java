package io.tidetable.kafka.survey;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.errors.DisconnectException;

/**
 * An admin client whose answers all come from one broker.
 *
 * <p>Kafka's API cannot address a question about metadata to a broker. But it can address one about features, and the client sends
 * each later question over an idle connection if it has one. So this connects with the first kind, and then asks one question at a
 * time. An answer is refused if the client has opened any other connection since.
 */
final class PinnedAdmin implements AutoCloseable {
    interface Question<T> {
        T ask(Admin admin) throws ExecutionException, InterruptedException;
    }

    private final Admin admin;
    private final OptionalInt brokerId;
    private final Metric connectionsOpened;

    /** Zero until the first question. */
    private long connectionsWhenPinned;

    /** @param brokerId if empty, the client stays with any one of the brokers that the address leads to */
    PinnedAdmin(Map<String, Object> settings, String address, OptionalInt brokerId) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, address);
        // A refresh would keep the connection busy, and so send a question elsewhere.
        config.put(AdminClientConfig.METADATA_MAX_AGE_CONFIG, (long) Integer.MAX_VALUE);
        this.brokerId = brokerId;
        admin = Admin.create(config);
        connectionsOpened = admin.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
                .findAny()
                .orElseThrow();
    }

    OptionalInt brokerId() {
        return brokerId;
    }

    /** Blocks. After a failure the client is of no further use. */
    <T> T ask(Question<T> question) throws ExecutionException, InterruptedException {
        if (connectionsWhenPinned == 0) {
            var options = new DescribeFeaturesOptions().timeoutMs(Questions.TIMEOUT_MILLIS);
            brokerId.ifPresent(options::nodeId);
            admin.describeFeatures(options).featureMetadata().get();
            connectionsWhenPinned = connections();
        }
        T answer = question.ask(admin);
        if (connections() != connectionsWhenPinned) throw new DisconnectException("another broker may have answered");
        return answer;
    }

    private long connections() {
        return ((Number) connectionsOpened.metricValue()).longValue();
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
