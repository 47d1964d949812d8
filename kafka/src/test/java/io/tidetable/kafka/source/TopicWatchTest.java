package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tidetable.kafka.common.Topic;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicWatchTest {
    private static final Uuid ID = new Uuid(7, 7);
    private static final Topic TOPIC = new Topic("clicks", ID.toString(), 1);

    /** The last answer is from a broker that has not yet heard of the change. Kafka writes no id as 0. */
    @ParameterizedTest
    @CsvSource({"classic, 8", "classic, 0", "consumer, 8", "consumer, 0"})
    void anotherIdOrNoneCountsThoughBrokersDisagree(String protocol, long next) throws IOException {
        var watch = new TopicWatch(TOPIC, () -> TOPIC);
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var consumer = watch.openConsumer(Map.of(
                        "bootstrap.servers",
                        "localhost:" + silent.getLocalPort(),
                        "group.protocol",
                        protocol,
                        "enable.metrics.push",
                        "false"))) {
            consumer.assign(TOPIC.all());
            Metadata metadata = BoundedConsumer.metadataOf(consumer);

            learn(metadata, Uuid.ZERO_UUID);
            learn(metadata, ID);
            assertThatNoException().isThrownBy(watch::requireSameTopic);

            learn(metadata, new Uuid(next, next));
            learn(metadata, ID);
            assertThatIllegalStateException().isThrownBy(watch::requireSameTopic);
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    @Test
    void recordsThatCameByNameCountOnlyIfTheNameStillHasTheId() {
        var watch = new TopicWatch(TOPIC, () -> new Topic("clicks", new Uuid(8, 8).toString(), 1));
        watch.onFetched((short) 13);
        assertThatNoException().isThrownBy(watch::requireSameTopic);

        watch.onFetched((short) 12);
        assertThatIllegalStateException().isThrownBy(watch::requireSameTopic);
    }

    private static void learn(Metadata metadata, Uuid id) {
        var answer = new MetadataResponseData();
        answer.topics().add(new MetadataResponseTopic().setName(TOPIC.name()).setTopicId(id));
        metadata.updateWithCurrentRequestVersion(
                new MetadataResponse(answer, ApiKeys.METADATA.latestVersion()), false, System.currentTimeMillis());
    }
}
